# H10: A stage's only replica commits unaudited

**Found by** an independent model's test.

**How it showed.** While the other replica was paused, a faulty one committed wrong steps, and nothing named them afterwards.

**Cause.** Alone, a faulty machine cannot be told from a healthy one ([disputes.md](disputes.md)), and promise 4 wants the stage to go on.

**Fix.** As [bugs.md](bugs.md#promises-that-conflict) decides, it goes on. A worker stores and publishes the first step that was agreed on its machine's results alone. If it is excluded and
that step is committed, `status` names the step and the rollback, until a rollback has left it behind. It names the first such step, not each one.

**Test.** `DisputeTest.AnExclusionVoidsTheAgreedStepsOfACommitInterval` checks the status. `test_only_remaining_replica_commits_nothing_wrong` shows the limit, and is expected to fail.
