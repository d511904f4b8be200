# A100: A replacement is refused the settings that the run uses

**Found by** an independent model's test.

**How it showed.** A run of 30 steps with `checkpoint.keep_snapshots = 10000` was extended to 10,000 steps by a fork, which was accepted, as were
restarts. After one worker's directory was lost, the same command refused that worker: "a worker can retain at most 1500 checkpoints per stage".
The run had fewer than 40. A replacement needs other `[checkpoint]` values than its peers, although the manual asks for the same on all workers.

**Cause.** `CheckRetainedCount`, the fix of [A21](bug-a21-message-sizes.md), exempts only a directory that has run before. An empty one is refused
even if it joins an existing run, and the fork that exceeds the limit is not.

**Fix.** An empty worker with such settings waits for a run to join, as with a weak secret, and is refused only if it would start one.

**Test.** `test_empty_worker_joins_a_run_that_a_fork_has_extended`.
