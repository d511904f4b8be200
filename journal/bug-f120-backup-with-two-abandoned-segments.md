# F120: A backup with two abandoned log segments yields the abandoned line

**Found by** an independent model's test.

**How it showed.** A run of 513 steps was backed up and rolled back to step 200, and the backup was updated by a copy that deletes nothing. `evaluate` on the backup
exits 0 without a warning, and reports the abandoned step 513 instead of step 205. `parents/` is intact. With one abandoned segment (260 steps),
the backup is refused. `verify` reports the gap. Release 0.3.0 has the bug too.

**Cause.** `CheckHasNoAbandonedSegment` (src/fork/directory_check.cc), the fix of F106, examines only the last segment. That one continues the previous
abandoned segment, so `FollowsGap` is false. Every rollback that abandons two whole segments of 256 steps, or the starts of two, escapes the check.

**Fix.** Every segment after the fork's origin is checked, which reads that part of the log twice more.

**Test.** `test_backup_with_two_abandoned_segments_does_not_yield_the_abandoned_line`.
