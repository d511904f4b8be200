# H3: An excluded worker's agreed steps commit later

**Found by** an independent model's test.

**How it showed.** With a commit interval of 100, a worker was excluded near step 12, and step 100 committed its wrong steps from 6 on.

**Cause.** The ledger never retracted an agreed record, and a new epoch keeps every state that has one.

**Fix.** An exclusion retracts the records after the last commit, so every stage reloads that commit. Each `CommitUpdate` has the digest of its sender's exclusions, and is
ignored until gossip has made them equal. A commit that races with the exclusion stands. If it contradicts the repeated steps, it is wrong, and the run stops as on any conflict.
An exclusion now costs up to one commit interval. A repetition without an exclusion retracts nothing.

**Test.** `DisputeTest.AnExclusionVoidsTheAgreedStepsOfACommitInterval`.
