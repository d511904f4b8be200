# H5: An unaudited commit counts as a second vote

**Found by** an independent model's test.

**How it showed.** A faulty lone replica got three healthy joiners excluded in turn.

**Cause.** The commit record and one author made a majority, although the record was that author's own result.

**Fix.** The record is no vote. Both workers become suspects, so the next step needs two machines, and a third decides. The leader remembers who audited recent steps (H13),
so a commit of two machines still outvotes a joiner.

**Test.** `CommitRuleTest.ExcludesOnlyAWorkerThatIsOutvotedOnEqualInputs`, whose old case asserted the bug ([test-changes.md](test-changes.md)), and `SuspectsTheWorkersThatDisagreeOnEqualInputs`.
