# S543: a run whose origin no disk had ended without naming it

**Found by** seed 118 of the first version of `simulate --ends` ([design](end-campaign.md)).

**How it showed.** Faults destroyed both copies of a fork's origin. The workers exited with 0 and an ordinary last line, although the manual promises the origins in two sites.

**Cause.** A step of which no disk has any stage counts as expired unless it is pinned. `MirrorCheck::lost_steps` had the origin, but only the archive used it.

**Fix.** The last line names it. The status stays 0: releasing a site loses nothing, and unlike a pin, an origin cannot be removed. A side branch, or a fork of a release that deleted origins, could otherwise never end with 0.

**Test.** `MixedRetentionTest.TheLastLineNamesAnOriginThatNoDiskHas`.
