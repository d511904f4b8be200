# T58: A new worker of stage 0 cannot join an upgraded run

**Found by** an independent model's test.

**How it showed.** With 0.3.0's masked chats or overlapping `data.train` patterns, a worker with an empty state directory
exits with status 1.

**Cause.** `SelectWorkerRun` and `Dataset::Open` apply the checks of a new run before the worker has met the cluster.

**Fix.** None attempted. The checks must wait until the worker knows whether the run exists.

**Test.** `test_new_worker_joins_an_upgraded_run` is an expected failure. It is skipped unless `FARPIPE_RELEASED_BINARY`
names release 0.3.0.
