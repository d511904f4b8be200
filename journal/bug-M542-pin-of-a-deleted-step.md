# M542: after a change of settings, one worker deleted a step that another pinned

**Found by** CI: `test_resumes_with_the_released_digests[launch-muon-scalar-0.1.0.tar.xz]` ended with status 5. With injected delays it failed in 18 of 60 runs.

**How it showed.** Stage 1's log ended at step 8, and stage 0's at 7. Stage 1 planned a pin of step 7, which the new settings would delete. For stage 0 that step was the last commit, which needs no pin,
so it deleted it as soon as it had fetched commit 8. The pin arrived later, and the step had lost a stage for good. Any restart with a lower `keep_last` could do the same.

**Cause.** Each worker plans its pins from the end of its own log, and kept only the steps of its own plan.

**Fix.** A worker whose rule has changed keeps every step that the previous rule retained, until 8 s after the run has passed the newest of them, or until a safe end. Other workers confirm their pins when the run passes the end of their logs, which is no later.

|option|why not|
|---|---|
|Pin what any possible end of the log would pin|The workers' newest steps differ too, so the race only moves, and pins of uncommitted steps can be incomplete|
|Announce the planned pins|The announcement races with the commit records, and costs a message per pair of workers|
|Drop incomplete pins after a survey|It hides the loss. Release 0.1.0 stored no roster, so it would also drop the pins of an absent worker's steps|

**Cost.** Up to `keep_last` states and the uncommitted ones stay on disk for 8 s longer.

**Limit.** A worker that starts later than that, or a second restart within that time, can still leave such a pin incomplete. The run then names it, and ends with status 5.

**Tests.** `MixedRetentionTest.WorkersWithShorterLogsKeepTheStepsThatOthersPin`. The test that found it passes 60 of 60 runs with injected delays.
