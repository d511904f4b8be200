# T94: `evaluate` takes its data from a stale directory

**Found by** an independent model's test.

**How it showed.** A worker of a forked run is down during a further fork to other `data.validation`. With its state directory first, `evaluate` prints the newest commit's step and digest with the loss on the earlier data, 2.43 instead of 3.79, and exits 0. With a current directory first, it refuses and says that the data has changed, because a worker's `resolved_config.toml` keeps the paths of its command line.

**Cause.** `FindRecordedData` reads the history of the first source only. If no run of it has the step's definition, it takes the last run, whose data passes the check.

**Fix.** None.

**Test.** `test_stale_first_directory_does_not_select_the_validation_data`, which is expected to fail.
