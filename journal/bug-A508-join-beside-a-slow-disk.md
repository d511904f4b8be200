# A508: A join beside one slow disk stops all commits

**Found by** an independent model's test of the fix of F402, which caused it.

**How it showed.** A fourth replica joined while one replica's `fsync` blocked. Nothing was committed for the whole `disk_timeout_ms`.

**Cause.** Until its roster was written, a worker deferred every peer's subscription, so the replicas with healthy disks lacked its results.

**Fix.** It defers only the subscriptions for a state, from workers that its stored roster lacks (`MustDeferSubscription`). So whoever gives a joiner its state has stored it. A worker with an empty stored roster still defers all.

**Wrong guess.** Deferring all of the joiner's subscriptions still stalled 2 of 3 seeds. With a state from a healthy replica, the joiner takes part, and needs the slow worker's results.

**Cost.** 8 bytes for each stored name. The joiner gets no state from the slow worker until that write has ended or timed out. A worker that crashes during the write lacks the joiner, but knows other members.

**Test.** `StoredRosterTest.JoinBesideASlowDiskDoesNotStallCommits`.
