# F54: A missed rollback deadlocks a data fork at the same step

**Found by** an independent model's test.

**How it showed.** A worker of stage 0 with `--fork-at 10 --set data.train=B` adopted a rollback to step 10 that it had missed. It then waited for that run's data, while the others waited for its fork.

**Cause.** It took the adopted fork for the requested one without comparing the data, as in F52.

**Fix.** Both comparisons use `MatchesStoredFork`, which includes the data.

**Test.** `test_worker_that_missed_a_rollback_forks_to_new_data`.

**Undone.** This fix caused F60, which is worse.

**Second fix.** Other data counts as a request only if no start has made a fork with these arguments, and the directory has itself used the adopted run's data. A new worker, or one that missed a fork of the data, has not, so its faulty copy never forks. The worker then does what it would have done had it not missed the rollback.
