# A28: The end of a fault ends an overlapping one

**Found by** an independent model's test.

**How it showed.** Hundreds of steps committed during a recorded 10 s `kill` of all workers.

**Cause.** A fault's end restored the worker's configured state.

**Fix.** `ActiveFaults` derives that state from the faults that remain. `restart`, `add` and `resume` still act at once, and a `slow_disk` without an end still replaces a `hang_disk` without one.

**Test.** `test_end_of_a_kill_does_not_end_an_overlapping_one` and `ActiveFaultsTest`.
