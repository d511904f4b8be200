# A91: A replica that contradicts the commit log is no suspect

**Found by** an independent model's test.

**How it showed.** With `rebalance_delay_ms = 0`, a faulty machine replaced a stage's only replica while the holder of the copy was down. Its replay
logged "different states after step 1 (from s1b and the commit log)". When the holder returned, it loaded the last commit and committed wrong steps
alone, although two other machines could have audited it. If the holder stays away, the sixth repetition ends all workers, and no machine is recruited.

**Cause.** `JudgeStates` makes suspects only by comparing two entries of `step.states`. A single state that differs from `committed_digest` is a
dispute without a suspect, so the coordinator adds no auditor and `AuditQuorum` accepts the replica alone.

**Fix.** None.

**Test.** `test_worker_that_contradicts_the_commit_log_does_not_commit_alone`, which is expected to fail.
