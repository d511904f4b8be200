# F70: Failed fork takes effect

**Found by** an independent model's test.

**How it showed.** A `fork` that failed on a directory's `fsync` takes effect at a later restart, and rolls the cluster back.

**Cause.** `forks.pending.json` had its name before the error, and stayed.

**Fix.** `RecordRequestedFork` removes the file. If the fork stays recorded anyway, the worker accepts it and switches. A power loss may undo the unsynced removal.

**Test.** `test_failed_fork_does_not_roll_back_at_a_restart`.
