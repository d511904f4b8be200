# A509: after a restart of the cluster, `forget` did not end a worker's settings

**Found by** an independent model's test of the fix of M413. `forget` printed "Forgot worker", and the disks kept growing.

**Cause.** `PolicyMerger` tested `Context::forgotten_workers`, which has only the workers that this process has met.

**Fix.** `WorkerRoster::ForgetWorker` erases the worker's stored rule.

**Test.** `MixedRetentionTest.ForgettingAWorkerEndsItsRuleAfterARestartOfAllOthers`.
