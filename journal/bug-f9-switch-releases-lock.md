# F9: `pin` ended a worker that was switching

Found by an independent model's test.

**Symptom.** The worker exited 1 because its directory was in use.

**Cause.** It released the lock when it restarted, and several times during its start. `pin` takes the lock to test it.

**Fix.** A worker keeps its first lock until it exits, also across the restart. It waits up to 2 s for that lock, which
delays the refusal of a second worker.

**Tests.** `test_switch_keeps_the_lock_and_the_trace`.
