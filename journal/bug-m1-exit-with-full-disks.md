# M1: Workers exit with the final step in one site

**Found by** an independent model's test.

**How it showed.** With the other site's disks full, all workers exited 0. Releasing the first site lost the model.

**Cause.** A state counted as mirrored once the planner found no target for a further copy.

**Fix.** `mirror_rule` counts only working disks, and the end of a run is an `EndRecord` of the sites that hold the final step, made from reports on the same members. A first version asked for each stage in two sites. That survives the loss of one site, but with three sites none may be able to export alone. So the two sites that host the most stages now get all of them. The cost is a later exit: those copies, and every retained snapshot that a slow link had skipped.

**Test.** `test_run_waits_for_a_site_that_cannot_write`, `MirrorTest.TwoOfThreeSitesGetEveryStageOfTheFinalStep`, and the random schedules of `RandomMirrorTest`.
