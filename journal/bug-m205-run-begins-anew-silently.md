# M205: A run begins anew without a word

**Found by** an independent model's test.

**How it showed.** After the loss of every machine, the usual commands started at step 0 with health `ok`. After a divergence at step 135, an empty
replacement said that the run had diverged before its first commit, and advised another run.

**Cause.** A worker cannot tell a first start from a total loss, and did not say which it had assumed. The advice read only its own directory.

**Fix.** The log and `status` say that the run began anew, and name the addresses that never answered. Workers that join later learn it from the hello.
`--resume-only` refuses such a start. An alert was rejected: every legitimate new run would have been unhealthy.
A worker whose checkpoints are behind the commits of its peers gives advice that keeps their history.

**Limits.** The notice is in memory, so a worker's restart ends it there. A replacement without a checkpoint names no step to roll back to.

**Tests.** `test_a_start_after_the_loss_of_every_machine_says_so`, `test_a_replacement_of_a_diverged_run_does_not_advise_another_run`,
`test_empty_workers_start_no_run` and `NewRunTest`.
