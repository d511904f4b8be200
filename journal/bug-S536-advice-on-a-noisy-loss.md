# S536: the advice took the noise between batches for a rise

**Found by** an independent model's tests of 143c00ee, which caused it.

**How it showed.** With a deviation of 0.7 at a mean loss of 1.3, the advice named too early a step, and said that a new run may be better.

**Cause.** The fix of S404 compared one step's loss with the lowest mean of 16 steps, so every candidate could fail.

**Fix.** A window's bound is its mean plus four times the mean absolute difference between consecutive losses so far, about 4.5 deviations of independent noise.
A window's own deviation would not do: the window with the lowest mean tends to have only easy batches.

**Limit.** As before S404, the candidates are compared with each other by single losses, and the limit after a change of the data starts from a single loss.

**Test.** `RecoveryStepTest.NoiseBetweenBatchesIsNotARise`.
