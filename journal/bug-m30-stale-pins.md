# M30: A returning worker pins steps that the run has deleted

**Found by** an independent model's test.

**How it showed.** A worker that was down during a change of `[checkpoint]` raised a lasting `pin_lost`.

**Cause.** It chose the pins by the end of its own log.

**Fix.** `PolicyAdopter` keeps the steps, and pins them once every stage is reachable and the worker has learned of a later step, or the run is complete.
It omits those that the previous settings would have deleted by then. The pins and their notice therefore come one step after the start.
One pin per stage would have told an incomplete pin from a lost one, but multiplies the size of `PinUpdate` by the stage count.

**Test.** `test_a_returning_worker_pins_no_step_that_the_run_has_deleted`.
