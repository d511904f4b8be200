# S532: the advice after a divergence read an abandoned run's losses

**Found by** an independent model that tested the fix of S404, which caused it.

**Symptom.** A `launch` had lost a worker and was then rolled back to harder data. After a divergence, the advice abandoned 211 healthy steps and undid the data fork.

**Cause.** `ReadLosses` read each state directory's own current run. The lost worker's directory came first, and supplied every loss from the abandoned run.

**Fix.** It reads the logs of the run that has diverged.

**Test.** `test_advice_ignores_the_losses_of_an_abandoned_run`. A first version added the stale directory before the start, which gave it the fork, so it passed without the fix.
A second one began with 400 steps, which did not fit the timeout in one of 12 stressed runs.
