# M400 and M212: workers exit with 0 on a remembered result

**Found by.** An independent model's tests of release 074dfce0. M212 was a known issue. They break P13, P319 and P325.

**How it showed.** A site's machines were replaced by empty ones after the end, while a paused worker kept running. All workers then exited with 0 and
named that site as a holder of the final step. A lone restart also exited with 0, whatever had become of the other site.

**Cause.** `FinishTracker` merged the sites of any neighbour's `EndRecord` and of any `finished` marker. Neither was tied to the workers that it had
counted, and seven flags guessed when a marker was outdated.

**Fix.** Status 0 needs a `MirrorCheck`, which only the leaders of all stages can make. It lists the processes and the number of pins that it counted,
and `IsCheckCurrent` is a function of that list and the membership. So a start of any worker, a new pin, the loss of a verified file or a suspension
of over 8 s voids it, and the leaders check again. A departure does not, because workers exit at the end. The marker has only the run's ID. It tells a worker that has
no check to exit with 5 after 20 s without some stage, where one that has not seen the end keeps waiting. The archive counts as a second site only beside
a check, and only if it has the pins that the worker knows.

**Tests.** `FinishEvidenceTest`: `LoneRestartDoesNotVouchForAnotherSite`, `SuspendedWorkerDoesNotVouchForAnEmptiedSite`,
`LingeringWorkersDoNotVouchForAnEmptiedSite` and `NoSequenceOfRestartsEndsWithStatusZeroAndAnOnlyCopy`, which removes each site at every exit with 0.

**Cost.** A restart that lacks a stage exits with 5, also in a run with one site. A restart reads every retained checkpoint before it exits. A worker that
starts while the others are exiting can make the remaining ones exit with 5. A check takes 8 bytes per worker, and is sent only to neighbours that lack it.

**Rejected.** A checksum of the members in place of their list: a worker that has skipped that exact membership would never accept the check.
