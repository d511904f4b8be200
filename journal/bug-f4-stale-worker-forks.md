# F4: A worker forks from its stale history

**Found by** an independent model's test.

**How it showed.** After a worker of stage 0 had missed a fork, a common `--fork-at` split the cluster into two healthy runs, continued an abandoned line, or locked that worker out.

**Cause.** It recorded the fork from its own directory, before it had asked any peer.

**Fix.** Workers exchange a `ForkSurvey` in their handshakes, which also makes them adopt the newest history. The fork is recorded after 5 s, once workers of every stage have answered. That delay is the cost. Running workers pass no survey on, so the forking worker also queries them through its `--join` addresses, as `fork` does.

Two sides of a partition that each cover all stages can still fork differently. A worker that meets the other side raises the error `rival_run`. It does not pass that on to its own side.

**Test.** `test_a_worker_that_missed_a_fork_learns_it_before_it_forks`, `test_a_fork_asks_running_workers_that_it_does_not_join`, `test_both_sides_report_a_rival_fork`.
