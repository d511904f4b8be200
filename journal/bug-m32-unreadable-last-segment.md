# M32: A transient read error removes the last log segment

**Found by** an independent model's test.

**How it showed.** After I/O errors in the first 2 s of a start, a finished run's last commit went from step 290 to 256 for good. The fix of M20 caused this.

**Cause.** Three reads without a delay made a segment count as empty, and recovery removes the segments after the log's end.

**Fix.** A start reads the log and the metadata again for 10 s. A worker whose store does not open computes nothing in that time, since it would lead from step 1. A segment that is still unreadable stays in place until its steps are appended again. A repair does not replace a segment that became unreadable after the start, unless it has all of its records.

Cost: a bad sector in these files, or a dead disk, delays a start by 10 s, and each start reads the log twice. After a longer error, a worker takes the last segment's records from a peer or a replay, or finds them at its next start.

**Test.** `KeepsALastSegmentThatIsUnreadableAtTheStart`, `DoesNotReplaceASegmentThatBecomesUnreadableDuringARepair`, `test_a_worker_resumes_at_the_last_commit_after_transient_read_errors`.
