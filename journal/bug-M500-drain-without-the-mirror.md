# M500: "Drained" although the disk had the only states from which the run could continue

**Found by** an independent model's test of da3f1770. A site with mirrored stages was lost, and workers of the other site drained before the takeover. Their disks were deleted, as their last lines allowed, and the run went from step 323 to 0.

**Cause.** The handover covered the last commit, snapshots and pins. Without a stage's workers, the run continues from an older step that retention keeps for that purpose.

**Fix.** Every committed state from the newest step that all stages hold gets a first copy on a worker that stays. While a stage has no leader that step is unknown, so every retained state does.

**Cost.** When a site drains with its signals far apart, its last workers also hand over the saved step before the last commit. It comes last.

**Test.** `SurvivingStatesTest.ADrainHandsOverTheMirrorOfALostSite`.
