# S404: a worker that joined late advised a fork at a diverged step

**Found by** an independent model's tests of 074dfce0.

**How it showed.** A worker that was added while the loss rose named a step whose loss was far above the best one. Its command kept the faulty setting.

**Cause.** The advice compared only the losses of the directory's own checkpoints. The lowest of some diverged losses then passed for a healthy one.
`train` and `launch` had the same fault once the early snapshots had expired: a run whose best loss was 3 got the advice to continue from a loss of 1,247.

**Fix.** The limit also follows the commit log, which every worker has: the lowest mean of 16 consecutive steps. A worker without a checkpoint below that limit chooses among the snapshots
that the retention policy keeps in the cluster. If no retained step is below it, the advice names the first one, and says that its loss had risen.

| option | why not |
| --- | --- |
| The lowest loss of any logged step | One easy batch among 100,000 would send the advice back to its step |
| Always choose among the policy's snapshots | After a restore from the archive, or a change of `[checkpoint]`, some of them do not exist. A worker's own checkpoint is better evidence |

**Wrong guess.** The first version read the log with the configuration's history, which is empty for a run without a fork, so it read nothing. The test of `train` found that.

**Tests.** `RecoveryStepTest` and `test_advice_says_that_no_retained_step_precedes_the_divergence`.
