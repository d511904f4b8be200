# S2: the status forgot dead workers

**Found by** an independent model's test.

**Symptom.** After a restart or a fork, a dead site raised no alert. A dead worker also vanished if a live one had its private address.

**Cause.** The list came from the membership in memory, and peers send only reachable records. Any equal address counted as a replacement.

**Fix.** `metadata` stores a roster, with each absence in units of 10 minutes. A replacement needs the same site too. A worker
asks each new neighbour for the workers that it cannot reach. Only one without a roster also takes those from the neighbour's
disk, because an old disk would bring back retired workers.

**Tests.** `test_dead_worker_stays_listed_despite_a_shared_address_and_a_restart` and
`test_new_worker_lists_a_worker_that_died_before_it_joined`.
