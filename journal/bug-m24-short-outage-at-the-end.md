# M24: A short outage at the end leaves a stage in one site

**Found by** an independent model's test.

**How it showed.** An outage of 3 s or a restart was enough.

**Cause.** A site that was unreachable for a moment needed no copy, and that result was kept.

**Fix.** A run ends in one site only after the others have been away for 15 s and the known addresses were tried, and a site that returns before the exit cancels it. The cost is that wait.

**Test.** `MirrorTest.AShortOutageOrARestartAtTheEndDelaysTheExit`.

**The same for snapshots (M230).** `RandomMirrorTest/2` failed now and then: with its faults and 20 other seeds for the network, in 7. The holders of a snapshot were down for 2.4 s,
the run ended without its mirror, and they returned before the exit. The last line and status 5 were true, but the mirror was only seconds away. An end that leaves a step unmirrored now
waits 15 s for absent workers too, and those 7 pass. A holder that returns later, while the workers exit, does not cancel the end: its record is flooded and only grows.
`TheEndWaitsForHoldersThatRestart` tests it.
