# F19: A backup over a forked directory ends every worker

**Found by** an independent model's test.

**How it showed.** A backup from before a rollback was copied over a state directory. All workers exited with "different commit histories".

**Cause.** `forks.json` survived beside the abandoned commit log, whose records do not name their run.

**Fix.** A switch moves `identity.json` and `run.json` away. If one of them describes an earlier run again, `worker`, `train` and `launch` refuse the directory unchanged. Comparing the log with `parents/` was rejected, because the user may remove that. A repair was rejected too: only the operator knows which of the two states is meant.

**Test.** `test_a_backup_over_a_forked_worker_ends_only_that_worker`, `test_train_refuses_a_backup_over_its_fork`.
