# S2: the status forgot dead workers

**Found by** an independent model's test.

**Symptom.** After a restart or a fork, a dead site raised no alert. A dead worker also vanished if a live one had its private address.

**Cause.** The list came from the membership in memory, and peers send only reachable records. Any equal address counted as a replacement.

**Fix.** `metadata` stores a roster, with each absence in units of 10 minutes. A replacement needs the same site too. A worker
with an empty directory still knows only the workers that it has seen.

**Tests.** `test_dead_worker_stays_listed_despite_a_shared_address_and_a_restart`.
