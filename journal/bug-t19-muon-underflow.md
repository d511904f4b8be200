# T19: Muon's normalization underflows

**Found by** an independent model's test.

**How it showed.** A run on one repeated token reached loss 0, and stopped as diverged at step 668.

**Cause.** Near 1e-19, most squares of the momentum are flushed to zero. The norm is then too small, and the Newton-Schulz iteration diverges.

**Fix.** If the norm is below 1e-12 and the result is too large for an orthogonal matrix, the update is zero. The run finishes, and its first 667 digests are those of 0.3.0. Only a step at which 0.3.0 committed a diverged but finite update would replay differently.

A first attempt dropped every tiny momentum, behind a setting with a legacy value. That changed the ID of every new run, so a worker with an empty directory could not join a run of 0.3.0.

**Test.** `test_converged_muon_run_keeps_its_weights`.
