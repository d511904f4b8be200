# A3: a stage with only guests was lost at a restart

**Found by** an independent model's test.

**Symptom.** After a stage's only `--stage` worker had retired, a stop and a restart stalled the run for good.

**Cause.** Guest stages were soft state, and the solver gives a stage without replicas only to workers without a home stage.

**Fix.** `metadata` stores the guest stages, in a trailing field. A restarted worker resumes those of which it has seen no other
replica within 3 s, and the coordinator keeps them. Letting any worker take an uncovered stage was rejected: each side of a
partition would replay the other's stages. Cost: one write per change of hosting.

**Tests.** `JobFailureTest.AStageWithOnlyGuestsSurvivesARestart`.
