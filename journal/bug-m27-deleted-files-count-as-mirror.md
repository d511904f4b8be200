# M27: Deleted checkpoint files count as a mirror

**Found by** an independent model's test.

**How it showed.** Files that were removed under a running worker were not copied again.

**Cause.** The worker listed its files only at its start.

**Fix.** It checks every 5 s that its snapshots and pins exist.

**Test.** `test_lost_mirror_is_replaced[deleted_files]`.
