# F80: Joiner after a later fork

**Found by** an independent model's test.

**How it showed.** After a later fork, a joiner with the cluster's old `--fork-at` and incomplete data rolls the cluster back.

**Cause.** Its options were compared with the last fork only.

**Fix.** They are compared with every adopted fork. That also widens F82, which loses no commits.

A twin: a joiner that was refused, because its configuration file had been edited, did not record its options, and its next start rolled back. It now records them.

**Test.** `test_joiner_with_incomplete_data_after_a_live_fork_does_not_roll_back`, `test_restart_of_a_refused_joiner_does_not_roll_back`.
