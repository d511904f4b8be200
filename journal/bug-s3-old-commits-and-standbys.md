# S3: an emptied worker reported old commits, and a standby showed as `catching_up`

**Found by** an independent model's test.

**Cause.** The phase was `starting` only until the disk was open. A replica counted as current only within one step, but a remote
standby gets its totals a few steps late.

**Fix.** The phase is `starting` while a neighbour reports later records. A replica in a site without microbatches is `standby` while
retained totals lead from its state to the last agreed step.

**`fork`** listed a worker as absent if its last request failed, which also happens when a peer has told the worker of the fork
first. It now waits for such workers too, and repeats the request. Cost: up to 20 s if one dies at that moment.

**Tests.** `LateJoinTest` and `test_fork_counts_a_worker_that_switches_through_a_peer`.
