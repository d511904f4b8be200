# T94: `evaluate` uses the validation data of a stale directory

**Found by** an independent model's test.

**How it showed.** With a first directory that had missed a fork to other validation data, the loss was 2.43 instead of 3.79.
In another order, the command claimed that the data had changed.

**Cause.** Only the first directory's history was read, and a worker's `resolved_config.toml` keeps its paths after a live fork.

**Fix.** `evaluate` takes the longest history, and refuses a step of a fork that this lacks. If the recorded paths do not have the
run's digest, it tries those of the fork.

**Test.** `test_stale_first_directory_does_not_select_the_validation_data`.
