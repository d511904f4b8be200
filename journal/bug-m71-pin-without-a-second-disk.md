# M71: Pin without a second disk

**Found by** an independent model's test.

**How it showed.** `pin` gives no warning if the only other disk is read-only.

**Cause.** Peers echo pins that they have not saved.

**Fix.** `PinUpdate` names up to two workers that have stored the pins, and only another worker's name confirms a change. The names are flooded, so the second disk need not be a neighbour's.

**Test.** `test_pin_warns_if_no_second_disk_has_it`.
