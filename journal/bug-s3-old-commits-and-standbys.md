# S3: an emptied worker reported old commits, and a standby showed as `catching_up`

**Found by** an independent model's test.

**Cause.** The phase was `starting` only until the disk was open. A replica counted as current only within one step, but a remote
standby gets its totals a few steps late.

**Fix.** The phase is `starting` while a neighbour reports later records. A replica in a site without microbatches is `standby` while
retained totals lead from its state to the last agreed step.

**Tests.** `LateJoinTest`.
