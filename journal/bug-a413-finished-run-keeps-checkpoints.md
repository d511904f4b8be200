# A413: A finished run keeps abandoned or unpinned checkpoints

**Found by** an independent model's tests, as the cause of the intermittent `test_launch_deletes_them_before_a_short_fork_finishes` (C403).

**How it showed.** A worker with a slow disk finished a short rollback with the abandoned checkpoints still on it, and no later start deleted them. `pin --remove` on a finished
run freed nothing either.

**Cause.** Deletions followed only a commit and the leaders' limits. A finished worker exited after at most 5 s, whatever was left, and one that lagged never got the last limits.
`train` and `launch` did nothing in a finished run.

**Fix.** Once the run has ended with all its copies (`Context::has_safe_end`), a worker needs no limits: it keeps only what the policy and the pins retain. It exits when its log is
written and nothing is left to delete, unless its disk has failed or hangs, or it is stopped or drained. `train` deletes at every end. `launch` of a finished run
deletes the expired abandoned steps and the unpinned ones from the directories (`DeleteReleasedCheckpoints`).

**Cost.** A slow disk delays its own worker's exit by those deletions.

**Tests.** `ASlowDiskDeletesWhatAShortForkHasAbandonedBeforeItsWorkerExits` in the simulator, and `test_start_of_a_finished_run_deletes_unpinned_steps`.
