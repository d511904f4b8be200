# F87: Pin on slow disks

**Found by** an independent model's test.

**How it showed.** `pin` refuses a stored snapshot if all its holders take 3 s per `fsync`.

**Cause.** Holders reported a stage only once the pin was synced, and the fix of F17 took a missing report for a missing checkpoint.

**Fix.** Workers also report the stages that they have as soon as they know of the pin, including files with an I/O error. `pin` refuses a step only if that report lacks a stage after all workers have been reachable for 2 s. A holder that has not synced the pin causes the warning.

**Twin: a pin during a deletion.** A model's review suspected it, and a delayed `unlink` showed it. A worker or `train` read the pins and then deleted, while `pin` saw the file, wrote the pin and printed "pinned". The deleting process now holds a shared `flock` on `checkpoints/` over both actions. `pin` writes the pin, waits for that lock, and only then checks that the step is complete.

**Twin: a stopped `train`.** `pin` checked that a step is complete only while `train` ran, so it accepted a step whose deletion was interrupted. It now checks every directory of `train`.

**Test.** `test_pin_refuses_a_partly_deleted_step_of_a_stopped_train`, `test_pin_of_a_snapshot_on_slow_disks_is_not_removed`, `test_pin_during_a_deletion_by_train_is_refused`, `test_pin_during_a_deletion_by_a_worker_is_not_confirmed`.
