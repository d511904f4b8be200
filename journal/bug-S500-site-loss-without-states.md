# S500: `status` counted an empty replica as a survivor of a site's loss

**Found by** an independent model's test of da3f1770. While new workers of a second site fetched their first states, `status` said that the run would continue there from step 49. It would have replayed from step 0.

**Cause.** `ListSurvivingSteps` counted every member that hosts the stage.

**Fix.** The stage's leader reports which replicas have its agreed step, or the one before, in memory. Any other replica counts only with its checkpoints.

**Test.** `SurvivingStatesTest.AReplicaCountsForASiteLossOnlyWithItsState`.
