# F62: A stale `run.backup.json` after a downgrade

**Found by** an independent model's test.

**How it showed.** After a fork in 0.3.0 and a second upgrade, every start said that the directory mixes two runs.

**Cause.** Release 0.3.0 leaves the backup of the earlier run, which took precedence over `run.json`.

**Fix.** A backup that `run.json` does not confirm is ignored if both the run ID and the definition differ, or if `forks.json` names another run.

**Test.** `test_fork_of_release_030_resumes_after_a_second_upgrade`.
