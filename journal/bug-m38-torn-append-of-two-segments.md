# M38: `verify` rejects a torn append that spans two segments

**Found by** an independent model's test.

**How it showed.** After a crash in the append of steps 251 to 260, `verify` exited 1.

**Cause.** The pending records of the next segment counted as records after the damage.

**Fix.** Only records in a segment file count.

**Test.** `ATornAppendOfTwoSegmentsIsNoDamage`.
