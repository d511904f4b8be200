# F503: after a restore, `--parent-data` recorded the abandoned data's paths

**Found by** an independent model's test of the fix of [F410](bug-F410-fork-data-from-the-record.md).

**Cause.** A restored directory has only its command's table, which was taken for the original run's. The next start then called intact files missing.

**Fix.** A table that cannot be verified does not count if it is that of a run with other data. The fork then records no paths, and says that each start must name them; a cluster's workers check that before they switch.
My first version refused the fork, which broke the advice after a divergence if that run's configuration was damaged.

**Test.** `test_a_restored_run_does_not_roll_back_to_the_paths_of_its_command`.
