# F550: workers whose rosters lacked the absent ones counted against them

**Found by** an independent model's reading of `ForkQuorum::IsVoter`. The test below then showed it with separate processes.

**How it showed.** d and e had trained together, restarted, and joined the stale worker a. They forked with `--fork-at` as 3 of 5, although b and c were 2 of the 3 workers that they knew.

**Cause.** A worker with a stored roster was a voter unless that marked the absent worker as second-hand. A missing entry was taken for an expired one.

**Fix.** A voter must have a first-hand entry of each absent worker.

**Cost.** If a worker returns with entries that have expired at all others, `fork` needs `--force` besides `--fork-at` until they expire there too. For a single such entry, `farpipe forget` is enough.

**Tests.** `test_workers_of_another_cluster_do_not_complete_a_majority` and `ForkQuorumTest.StoredRosterWithoutTheAbsentWorkersDoesNotCountAgainstThem`.
