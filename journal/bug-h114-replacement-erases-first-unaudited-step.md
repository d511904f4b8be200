# H114: A replacement of the same name makes the advice to roll back late

**Found by** an independent model's test.

**How it showed.** Two workers of one faulty machine committed wrong steps from step 1. The leader died, and was replaced under its name on a healthy
machine. After the other worker was outvoted, `status` said "commits from step 24 on", so the advised rollback keeps wrong steps. If the replacement
has another name, `status` names step 1. No other worker had restarted.

**Cause.** `InvalidationLog::RecordExcludedWorker` (src/protocol/commit/invalidation_log.cc) reads `first_unaudited_step` from the membership records at
the time of the exclusion. Records are kept by name, so that of the replacement has overwritten the only one with step 1.

**Fix.** Each worker takes over the earliest such step of the workers on its machine, and stores it. The step is lost only if no other worker ran
there at the same time as the leader, and the leader's record is gone at the exclusion.

**Test.** `test_advice_survives_the_replacement_of_the_first_leader`.
