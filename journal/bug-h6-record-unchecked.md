# H6: A leader's commit record is logged unchecked

**Found by** an independent model's test.

**How it showed.** One flipped bit in a record's loss ended all workers with "different commit histories".

**Cause.** Any one leader assembles the record, and nothing compared it with the receipts.

**Fix.** `MatchesReceipts` compares each field with the receipts, and checks the validation loss by its exact residual, which also finds a wrong rounding mode. A leader that fails
excludes itself. Rebuilding the record on a second machine would add a round trip to every step, and was not built. A receipt that is damaged in memory before this check is not detected.

**Test.** `CommitRuleTest.DetectsAWrongBitInEveryFieldOfTheRecord`.
