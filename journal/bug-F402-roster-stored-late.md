# F402: The roster is stored up to 0.5 s late

**Found by** an independent model's search for the cause of an intermittent test (C400).

**How it showed.** A worker that was killed just after a peer had joined did not know that peer after its restart, and forked alone. Several tests avoided this with `wait_for_roster`.

**Cause.** `NodeMetadata::SaveChanges` stored the roster every 500 ms, and 10 ms per worker in a large cluster. Meanwhile the worker served its state to the new peer, and committed with it.

**Fix.** A new name in the membership starts a write at once. Until that has ended, the node serves no state to a worker that it has not stored (A508), and saves no checkpoint (`MustSaveMembers`). A counter in `Membership` detects new names, because a set of stored names on each worker would grow with the square of the cluster. Names that are stored already need no write. The tests' waits are removed.

**Wrong guesses.** The first version also waited before the run's first update, when there is nothing to protect. It held back the replicas' updates and reports too. That delayed starts and replays, and five of the simulator's tests failed. Holding back only the commit log, as for unaudited steps, protects nothing: the danger is that the peer continues, not that this worker's log grows.

**Cost.** Each worker serves a state to a new name only after one write of its metadata. A failed or hung disk does not hold up the run, so such a worker may still lack a member after a restart.

**Test.** `StoredRosterTest.WorkerStoresAJoinerBeforeThatHasItsState`.
The script that first showed the bug forks one of two workers in its set-up, which now needs `--force`. With that added, the stale fork was refused in 7 of 7 attempts.
