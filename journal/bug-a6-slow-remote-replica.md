# A6: A replica behind a slow link sets the rate of commits

**Found by** an independent model's test.

**How it showed.** A third replica behind a link of 1 Mbit/s took a run from 18 commits per second to 0.2.

**Cause.** If a second site has a stage's last commit, the stage runs at most 9 steps ahead of that site. A standby computes nothing,
but still receives every step's total over its link.

**Fix.** Not attempted. The coordinator would have to take the stage from such a replica and mirror to its site in the background. That
changes the commit rule's promise about second sites, and needs a rule for when the replica returns.

**Test.** `test_a_replica_behind_a_slow_link_loses_its_stage` is expected to fail.
