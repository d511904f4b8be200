# A90: A state that is damaged in memory stalls its only replica's stage

**Found by** an independent model's test.

**How it showed.** One bit of an uncommitted state flipped once in the memory of a stage's only replica, after its digest was computed. Nothing
committed in the next 40 s. `status` waited for "more durable copies", for which the manual advises freeing disk space, and no worker showed an error.

**Cause.** The copy's target refuses the bytes (`StateWrite::Status::kRefused`) and requests them again. The source serves the same resident state
each time: `Replica::Discard` ignores states, and nothing checks or recomputes it.

**Fix.** None.

**Test.** `test_flipped_bit_in_the_only_replicas_state_does_not_stall_the_run`, which is expected to fail.
