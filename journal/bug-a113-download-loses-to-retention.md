# A113: `evaluate` and `export` fail on a cluster whose steps are faster than a query

**Found by** a model's review of `test_address_list_answers_from_the_leading_half`, which failed once on loaded cores.

**How it showed.** At 80 steps per second, `evaluate` exited with "5 committed steps were damaged or deleted before they could be read".

**Cause.** Each of the five attempts chose the newest step, which the worker deleted before the download began.

**Fix.** After a failed download, a step is preferred that is older than the failed one, still stored, and not older than the newest commit at the
command's start. It is a snapshot or a pin, so it stays. If no snapshot falls within the five attempts, the error remains, and advises `--step`.

**Test.** `CommittedStepTest.ALaterSnapshotReplacesStepsThatExpireBeforeTheirDownload`. The test that showed it is unchanged.
