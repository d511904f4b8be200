# A625: a restarted, finished run can stay in `mirroring` (open)

**Found by** seeds 791 and 1660 of `simulate --ends`. It has not been shown on real processes.

**How it shows.** Four workers in three sites restart after lost and damaged files. One site has slow disks. After 600 s nobody has exited, although the status lists every step in two sites, and names no cause. One worker finds a damaged snapshot only after 96 s.

**Cause.** Not known, and no fix was tried.

**Test.** `SeedTest.ARestartedRunThatStaysInMirroringIsExpectedToFail`.
