# M19: Intact checkpoints are ignored after disk errors at a start

**Found by** an independent model's test.

**How it showed.** After read errors in the first seconds, or on a read-only disk, the run replayed from step 1.

**Cause.** Only `Store::Open` read the headers, and it dropped the unreadable ones. It failed as a whole if it could not write.

**Fix.** Unreadable headers are read again, at first every second. On a read-only disk the store opens, reports the error, and repeats its repairs before the next write.

**Test.** `test_checkpoints_are_used_after_disk_errors_at_the_start`.
