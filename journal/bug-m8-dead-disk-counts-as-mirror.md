# M8: A dead disk counts as a pin's mirror

**Found by** an independent model's test.

**How it showed.** The other holder was retired without an alert, and the pin was lost.

**Cause.** The planner counted every reported checkpoint.

**Fix.** A holder with a disk error does not count, and verifies its files again before they count once more.

**Test.** `test_lost_mirror_is_replaced[failed_disk]`.
