# F87: Pin on slow disks

**Found by** an independent model's test.

**How it showed.** `pin` refuses a stored snapshot if all its holders take 3 s per `fsync`.

**Cause.** Holders report a stage only once the pin is synced, and the fix of F17 takes a missing report for a missing checkpoint. That fix stays, because a refusal is better than a false confirmation.

**Fix.** Not attempted.

**Test.** `test_pin_of_a_snapshot_on_slow_disks_is_not_removed`, which is expected to fail.
