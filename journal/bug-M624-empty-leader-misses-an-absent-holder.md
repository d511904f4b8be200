# M624: an empty leader can end a run with status 0 while a step is only on an absent worker (open)

**Found by** seeds 641 and 1246 of `simulate --ends`. It has not been shown on real processes.

**How it shows.** A fork's origin is only on a worker that stays down. All others restart, and one site has empty disks. They exit with 0, and say that no worker has that step. Releasing the absent worker's site loses it. A snapshot would not be named at all.

**Cause.** `MirrorChecker` excuses a step that no report lists unless *its own* worker knows of an unavailable one. The emptied workers had not learned of the absent one, probably because their switch to the fork gave them a stored roster, to which nobody sends restored entries.

**A fix to try.** In `Leader`, add a step to `StageSummary::missing_steps` only if `!context_.has_unavailable_worker`, so that any leader that knows of an absent worker prevents the excuse. With that, seed 1246 ends with status 5 and names the step.
It has had no other test. It may cause a false status 5 in restored clusters and side branches, and the checking leader would not wait its 15 s for the holder.

**Test.** `SeedTest.AnEmptyLeaderThatMissesAnAbsentHolderIsExpectedToFail`.
