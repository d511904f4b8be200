# H100: The advice to roll back names a step after the first wrong commit

**Found by** an independent model's test.

**How it showed.** Two workers of one faulty machine committed wrong steps from step 1. The stage's leader was killed at step 21, and two new
machines then outvoted the other worker. `status` said "commits from step 22 on", and advised a rollback to a step before that. Such a rollback
keeps wrong steps. If the other worker is killed instead, `status` names step 1.

**Cause.** `StageCommitter::DropAgreedSteps` stores `first_unaudited_step` only in the leader's own record, and
`InvalidationLog::RecordExcludedWorker` reads only the excluded worker's record. The next leader stores the first step of its own term.

**Fix.** An exclusion takes the earliest step in the records of all workers of that machine, unreachable ones included, and two reports for one run
merge to the earlier step. The fix of H114 has replaced this mechanism.

**Test.** `test_advice_names_the_first_unaudited_step_of_the_machine`.
