# M52: A damaged abandoned pin prevents the end of a run

**Found by** an independent model's test.

**How it showed.** With one flipped bit in the only copy, the run stayed in `mirroring`.

**Cause.** Only the receiver verified the file, and the sender kept offering it.

**Fix.** The sender verifies a state before its first part, logs the damage, and withdraws the file until a copy replaces it. Cost: one more read per copy. A file that nobody requests is still not verified, and the last line does not name a lost abandoned pin.

**Test.** `test_run_finishes_with_a_damaged_abandoned_pin`.
