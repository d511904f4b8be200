# M37: A repeated recovery truncates the last segment

**Found by** an independent model's test.

**How it showed.** A crash during an append, and a read-only disk during the next recovery, erased 220 of 250 records. The fixes of M14 and M19 caused this.

**Cause.** The scan gives a pending record the offset 0. The first attempt corrected it and removed `commits/pending`, so the second truncated the segment at 0.

**Fix.** Each attempt reads the offset from the segment, before it removes `commits/pending`.

**Test.** `OpensDespiteAFailedRepairAndRepeatsIt`.
