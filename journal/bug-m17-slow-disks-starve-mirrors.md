# M17: New checkpoints starve the mirroring of pins

**Found by** an independent model's test.

**How it showed.** With 50 ms per `fsync`, pins stayed in one site.

**Cause.** An uncommitted state was always written first, and a slow disk always has one.

**Fix.** A waiting mirror gets every third block. That costs up to a third of a saturated disk's writes.

**Test.** `test_slow_disks_mirror_pins_while_the_run_advances`.
