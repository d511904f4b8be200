# M43: A replay is not checked against a repaired record

**Found by** a model's review.

**How it showed.** After a gap of the log was repaired, the ledger still had no state digests for its steps if they were more than 2,048 steps old, so it accepted any state of them.

**Cause.** `LogRepairer` wrote the records only to the disk.

**Fix.** It also passes them to the ledger.

**Test.** `AReplayIsCheckedAgainstARepairedRecord`.
