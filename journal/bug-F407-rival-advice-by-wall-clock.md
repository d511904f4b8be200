# F407: `rival_run` ranks runs by the wall clock

**Found by** an independent model's test.

**How it showed.** The workers with the history started with a clock that was a day behind, and met a second run. The alert advised discarding the history.

**Cause.** A stored run's age is the wall clock minus the time of its first commit, and the younger run was taken for the second one.

**Fix.** Only a run that has begun anew, and has not restarted since, can be named as the later one, because its age comes from the monotonic clock. It must also be the younger. Otherwise the alert says that the order is unknown, and advises keeping both sides.

**Option that was dropped.** Letting a stored run always outrank a new one is wrong if the real run has never restarted, and the second has. That case is still misjudged if the second run's clock is also ahead by more than the real run's age.

**Cost.** Two runs that have both restarted get no verdict.

**Test.** `ConflictTrackerTest.NeverAdvisesToStopAStoredRunBecauseOfItsAge`.
