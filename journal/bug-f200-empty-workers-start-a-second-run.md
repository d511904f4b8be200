# F200: Empty workers start a second run

**Found by** an independent model's test.

**How it showed.** Two empty replacements started 3 s before a stopped cluster that had been forked or upgraded. They trained another run from step 0.
Both sides refused each other, and reported health `ok`.

**Cause.** A refused connection counted as an answer. `rival_run` compared only forks of one original run. A stored worker whose only
other join address had the second run exited.

**Fix.** [The search for a stored run](run-selection-at-a-start.md#when-a-new-run-may-start). A stored worker no longer exits because a peer has another run.
`ConflictTracker` reports any two histories of which neither extends the other.

The side with the history is the older one. The committed step was the first guess, and is wrong: a second run overtakes a stopped one within a minute.
Each worker takes the age from the first line of its own `commits.jsonl`, so clock skew does not matter, and only the message uses it.

**Limits.** After 30 s without an answer, or without `--join`, empty workers still start a run, unless they have `--resume-only`. Only the workers
that have met the other run report it.

**Tests.** `test_second_runs.py`, `RandomStartsTest` and `NewRunTest`.
