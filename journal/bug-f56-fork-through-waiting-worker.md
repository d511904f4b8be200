# F56: A fork through a waiting worker rolls the cluster back

**Found by** an independent model's test of the fix of F3.

**How it showed.** `fork DIR` without `--fork-at` abandoned over 100 commits and exited 0, while that directory's worker waited for its data.

**Cause.** A worker that has not joined lists no peers, so its own log was taken for the last commit.

**Fix.** Without `--fork-at`, `fork` fails unless one of the named workers has joined the run.

**Test.** `test_fork_through_a_waiting_worker_does_not_roll_back`.
