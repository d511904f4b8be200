# S554: the rollback that `status` advised for an excluded machine was refused after a fork

**Found by** an independent model's tests of 31e75ae4.

**How it showed.** A fork had changed the learning rate since the machine's first unaudited step, and the printed command gave no value for it.

**Cause.** `DescribeRollback` had neither the divergence advice's list of the abandoned changes, nor its list of the retained steps, so it had the fault of S538 too.

**Fix.** Both use `ListRevertedChanges` and `ListRollbackSteps`. The command returns to the step's own settings and data, keeps the run's length, and says so.

**Test.** `test_advice_after_a_fork_with_another_learning_rate_runs`.
