# A91: A replica that contradicts the commit log is no suspect

**Found by** an independent model's test.

**How it showed.** With `rebalance_delay_ms = 0`, a faulty machine replaced a stage's only replica while the holder of the copy was down. Its replay
logged "different states after step 1 (from s1b and the commit log)". When the holder returned, it loaded the last commit and committed wrong steps
alone, although two other machines could have audited it. If the holder stays away, the sixth repetition ends all workers, and no machine is recruited.

**Cause.** `JudgeStates` makes suspects only by comparing two entries of `step.states`. A single state that differs from `committed_digest` is a
dispute without a suspect, so the coordinator adds no auditor and `AuditQuorum` accepts the replica alone.

**Fix.** One machine whose replay contradicts the commit becomes a suspect if another machine can host the stage. Without one, it goes on as in H10,
because the inputs or the commit may be what is wrong. With `rebalance_delay_ms = 0` the stage gets only a second machine, so the finder's run now
stops at the sixth disagreement with right commits.

**Test.** `test_worker_that_contradicts_the_commit_log_does_not_commit_alone`. It starts two more replicas once the audit has begun, or once the wrong
steps have committed.
