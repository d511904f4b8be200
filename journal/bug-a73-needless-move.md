# A73: A stage moves needlessly after two quick losses

**Found by** a model's review of a test that failed on loaded cores.

**How it showed.** A guest took on a stage whose last home replica then died. Two other workers were added, and the guest left four steps later. Commits continued.

**Cause.** After a large change of a measured speed, the solver adds replicas, and then removes those that the stage can spare. It visited them by name, and made no
difference between a guest that held the state and one that it had just proposed. So every brief slowdown could replace a guest that the stage needed as its first or second replica.

**Fix.** The coordinator records the round that added each replica. The oldest guests that give a stage its minimum of hosts are not removed for speed, like home replicas.
Cost: such a guest keeps applying the stage's updates while it is slow. A new coordinator does not know the ages, and orders the existing guests by name.

**Test.** `GuestRetentionTest.AReplicaThatIsAddedForSpeedDoesNotReplaceARequiredGuest`. With five runs at a time on five cores, `test_a_worker_takes_on_a_stage_that_has_lost_its_spare`
failed in 1 of 50 runs before the fix, and in none of 150 after it. A third guest is still removed once it is surplus.
