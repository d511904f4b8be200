# M203: Workers exit 0 with the final step in one site

**Found by** a model's review.

**Problem.** After 15 s without another site, workers finished with status 0, so a script that releases machines on that status lost the
model. The same held for every other last line with a warning: a late disk error, a marker of an earlier release, a missing marker, a pin
after the end, and a snapshot that is not mirrored.

**Fix.** All of these exit with status 5, unless the run has only ever had one site. `SiteTracker` keeps the sites in the metadata and its
second copy, and gossips those that are absent, so replacements learn them. A directory of an earlier release supplies them from its
list of workers, which forgets a worker after 24 hours. `launch` and the systemd unit treat 5 as an end.

**The snapshot that was not named** was seen once, and not reproduced. Reading the code gave three ways, and each is closed:

- Only a stage's own leader knew its unmirrored steps, while any leader could announce the end. They now travel in the same summaries.
- An end in one site named no step. It now names every retained one.
- A late disk error counted only in the two sites of the final step, although a third may hold a snapshot's mirror.

**False alarms** matter once they change the status. A step of which no stage exists, as after a rollback to a step whose earlier snapshots
had expired, is no longer named while every worker reports. What markers name is dropped once the leaders have checked again.

**Limit.** A holder that returns in the seconds between the decision and the exit does not reopen the run. Its step stays named, with status 5.

**Tests.** `test_exit_status_is_5_until_the_absent_site_has_the_final_step`, `MirrorTest.TheLossOfASiteIsRememberedAcrossReplacementsAndRestarts`,
and the checks of `is_unmirrored` in `MirrorTest` and `RandomMirrorTest`.
