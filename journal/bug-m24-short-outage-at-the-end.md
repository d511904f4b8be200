# M24: A short outage at the end leaves a stage in one site

**Found by** an independent model's test.

**How it showed.** An outage of 3 s or a restart was enough.

**Cause.** A site that was unreachable for a moment needed no copy, and that result was kept.

**Fix.** A run ends in one site only after the others have been away for 15 s and the known addresses were tried, and a site that returns before the exit cancels it. The cost is that wait.

**Test.** `MirrorTest.AShortOutageOrARestartAtTheEndDelaysTheExit`.
