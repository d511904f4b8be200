# S409: a stall in the first commit intervals was reported as healthy

Found by an independent model's test.

**Symptom.** With `checkpoint.commit_every = 25`, a run that stalled before step 100 kept `health` at ok and a speed above 0, so nobody was paged.

**Cause.** `CommitTimer::IsOverdue` needs an interval. The first commit counted as a backlog, and only the third commit after it set the interval.

**Fix.** Until the commits give an interval, the agreed steps do: it lasts at least one step, and at least as long as the current interval has so far.
That starts with the third step, because a worker that catches up receives its first one late. At the first two commits the estimate becomes the step
time multiplied by the commit's steps, which removes the wait for the other workers' start. A commit whose steps the worker has seen is no backlog.
The same rule keeps an advancing run with a worker error from being overdue after 20 s.

**A wrong guess.** The first version also extended an interval that the previous process had stored. After a restart that waited an hour for its peers,
full disks would then have been reported three hours later than before.

**Limits.** A stall in the first two steps of a new run is overdue only if a worker has an error: nothing has been timed yet. Before the first commit,
the wait for the other workers counts as a part of the interval, so the alert comes later by three times that wait.

**Tests.** `CommitTimerTest.AStallInTheFirstIntervalsBecomesOverdue` and the three after it. The script that found the bug passes.
