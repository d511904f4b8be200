# T58: A new worker of stage 0 cannot join an upgraded run

**Found by** an independent model's test.

**How it showed.** With 0.3.0's masked chats or overlapping `data.train` patterns, a worker with an empty state directory
exits with status 1.

**Cause.** `SelectWorkerRun` and `Dataset::Open` apply the checks of a new run before the worker has met the cluster.

**Fix.** A worker with `--join` whose inputs a new run refuses asks the others for the run, and exits with that refusal
only if none has it. A worker that knows its run's data digest skips the checks of new data. The cost is that a wrong
input is reported only after that wait.

**Test.** `test_new_worker_joins_a_run_whose_data_a_new_run_refuses`. `test_new_worker_joins_an_upgraded_run` also covers
masks, if `FARPIPE_RELEASED_BINARY` names release 0.3.0.
