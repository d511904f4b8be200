# C404: `test_worker_that_was_away_keeps_only_what_was_pinned_meanwhile` failed with injected delays

**Found by** an independent model's tests of 074dfce0.

**Cause.** It waited for a worker's log, and asserted on its checkpoints. A log also has the commits that the others made without that worker.

**Fix.** It waits for the checkpoints.
