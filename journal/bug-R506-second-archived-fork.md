# R506: a second fork from the archive pinned nothing

An independent model's tests found it.

**How it showed.** Workers followed a rollback from the archive, the user undid it and removed the pins, and the workers followed another. Step 100, an origin of their lineage, was deleted.
The rule that [a fork deletes only what it listed](unlisted-abandoned-steps.md) does not cover this, because the fork of the restored directory does list that step.

**Cause.** `ListPinsBeforeMissedForks` returned the same entry both times, so the first removal also ended the second pin.

**Fix.** The pin names the last run whose lineage has the step, which differs after each return of the step. It is still equal on all workers, so one removal covers them all.

**Test.** `RunDirectoryTest.EachForkFromTheArchivePinsAnAbandonedStepAgain`.

**Cost.** None. A new tag was rejected, because every tag but the migration's is mirrored.
