# F506: A stale worker at an absent peer's address forks alone

**Found by** an independent model's test of the fix of F400.

**How it showed.** A worker restarted at the former address of its only peer, which had 1,000 later commits. A plain `fork` through it succeeded, and the peer followed.

**Cause.** The roster for `fork` and for the disk came from the status's list, which omits an absent worker whose address and site a reachable one has.

**Fix.** `WorkerRoster::ListEntriesToStore` keeps such a worker for the usual 24 hours. It marks it as having left, so that no takeover waits for it after a restart.

**Cost.** A worker that is replaced under a new name at the same address counts as absent for `fork`, like any other. After a restart, the status may list it as departed while its address is unused.

**Test.** `test_worker_at_the_address_of_an_absent_one_still_counts_it`.
