# S534: a false `worker_unreachable` alert after two replacements at one address

**Found by** an independent model's tests of 143c00ee, which caused it.

**Cause.** Worker c replaced the hung b within the peer timeout, and published a record while b still counted as reachable. `SharedAddressTracker` then kept c as a sharer, so it never counted as replaced.

**Fix.** If a worker is lost without any sign of life since the overlap began, the reachable one's overlap is dropped too. If both were shown to be alive, both stay sharers.

**Tests.** `TheReplacementOfADeadWorkerHasNoSharedAddress` and `ASurvivorKeepsItsSharedAddressIfBothWereAlive` of `SharedAddressTrackerTest`.
