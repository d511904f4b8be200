# M507: a worker that returned with lower settings made the others delete snapshots without a pin

**Found by** an independent model's test of the fix of M413. The only worker with `keep_snapshots = 1000` was away from step 45, and restarted with 1. Steps 60 to 180 were deleted everywhere.

**Cause.** Only the restarted worker pinned, and only the steps on its own disk.

**Fix.** A worker that has stored another's rule, and sees that worker with a different one, pins what it stores for the old rule (`PolicyAdopter::PinStepsOfPeer`).
The old rule stays stored and in force until then, so a restart repeats the decision.

**Wrong guess.** Pinning all that the old rule retains pinned a step of `keep_last` that another stage had just deleted, and the run ended with status 5. So a step that the old rule
would delete within 8 commits gets no such pin.

**Limit.** Once the user has removed these pins, the same change of the same settings does not make them again for those steps.

**Tests.** `MixedRetentionTest.*PinWhatTheyKeptForAWorkerThatReturnsWithLowerSettings`.
