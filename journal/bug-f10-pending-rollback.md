# F10: directories answered from an abandoned line

Found by an independent model's test.

**Symptom.** After a confirmed rollback, `export`, `evaluate` and `status` used abandoned steps until every worker had
switched.

**Cause.** They ignored `forks.pending.json`, or combined it with the old commit log.

**Fix.** Readers describe a directory as it will be after the switch, keep only the commits in the newest history's
line, and read again if a switch advances meanwhile.

**Tests.** `test_readers_see_a_rollback_that_is_only_pending`.
