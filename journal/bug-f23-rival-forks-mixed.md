# F23: rival forks were mixed

Found by an independent model's test.

**Symptom.** `fork A,B` took one side's history and the other's origin. `export` mixed the directories of both.

**Cause.** Histories were compared by length, and commits by run index.

**Fix.** Inventories carry their history, and `MergeRunHistory` refuses two of which neither extends the other.

**Tests.** `test_rival_forks_are_not_mixed`.
