# F16: A new worker of stage 0 cannot extend a run

**Found by** an independent model's test.

**How it showed.** After the site of stage 0 was replaced, all workers with `--fork-at` waited for each other without limit.

**Cause.** Only a worker that can host stage 0 forks, and one with an empty directory adopted no run from a waiting peer.

**Fix.** It adopts the run of a peer that waits for a fork at the same step, and then forks as usual.

**Test.** `test_a_new_worker_of_stage_0_extends_a_finished_run`.
