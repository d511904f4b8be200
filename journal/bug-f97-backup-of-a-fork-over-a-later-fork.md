# F97: F19 remains if the backup is itself of a fork

**Found by** an independent model's test.

**How it showed.** A backup of the first fork was copied over directories whose second fork had passed step 256. Nothing refused them.
`launch` exited 0 with "already finished, at step 10", `status` showed "step 260 of 10", and `export` wrote the second fork's weights as
the first's. Workers that were restored like this all exited with "the state of stage 0 belongs to another fork of the run".

**Cause.** `CheckHasSingleRun` relies on `forks.json` surviving the copy, but this backup replaces it. The later fork's log segments and
checkpoints remain, and the missing records between the segments are taken for damage.

**Fix.** A switch ends by creating the empty file `fork-INDEX-RUN_ID`, which no backup of another fork replaces. `worker`, `train` and
`launch` refuse a directory with a marker that `forks.json` does not list, and so do the commands that load a step from it. For a fork of
release 0.3.0, which wrote no marker, the current run's presence in `parents/` shows the same. If that was removed too, the mix goes undetected.

**Test.** `test_launch_refuses_a_backup_of_an_earlier_fork_over_its_directory`, `test_backup_of_an_earlier_fork_is_refused_unchanged`.

**Since 0.4.0.** [One directory per run](run-directories.md) removes the cause. Test: `test_backup_of_an_earlier_fork_does_not_displace_the_later_one`.
