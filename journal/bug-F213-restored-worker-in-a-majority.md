# F213: A restored worker completes a second majority

**Found by** an independent model's test.

**How it showed.** Two of three paused workers forked. One of them was restored from before that fork, and forked again with the third, so the run split.

**Cause.** Two majorities share a worker, but that worker may have forgotten the first fork. The [first fix](bug-M210-finished-runs.md#f213-a-restored-worker-in-a-forks-majority) required all workers, but only if `MayBeStale` held, which it did not for workers that had restarted with every stage.

**Fix.** `ForkQuorum` ([F400](bug-F400-stale-workers-fork.md)). Paused workers need all known workers or `--force`, whatever stages they have. A restarted majority that trains needs `--fork-at`.

**Cost and limit.** That majority can still contain a restored worker. With `--fork-at` it then makes a conflicting fork, which raises `rival_run` and deletes nothing of the other side.

**Tests.** `test_restored_worker_does_not_complete_the_majority_of_a_second_fork`, `ForkQuorumTest.PausedMajorityNeedsBothOptions`, `test_restarted_workers_do_not_fork_without_options`.
