# F540: `fork TARGET CONFIG` was refused after a fork to `update_delay = 1`

**Found by** an independent model's tests of 657a3d70.

**Cause.** To open the data, `CreateDataConfig` validated CONFIG's `delayed_microbatches`, which that fork had replaced, together with the run's `update_delay`.
A worker's check for changed data calls the same function, and would skip the check after that error.

**Fix.** It sets both delays to 0, because they do not affect the data. The fork's own definition is validated later, without the replaced settings.

**Test.** `test_fork_ignores_delayed_microbatches_that_update_delay_has_replaced`. The worker's check has no test of its own.
