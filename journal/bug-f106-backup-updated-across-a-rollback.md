# F106: a backup that is updated across a rollback yields the abandoned line

**Found by.** An independent model's test of the fix of F97. It breaks P48 and P92, and release 0.3.0 has it too.

**How it showed.** A directory was copied to a backup at step 260, rolled back to step 5, trained to step 10, and copied to the same backup
again without deleting files, as `rsync -a` does. After a restore into an empty directory, `evaluate` and `export` exited 0 with step 260
of the abandoned line, and `status` named that line's step as the fork's last commit. Workers that were restored like this after a second
fork all exited with "the state of stage 0 belongs to another fork of the run". A new backup restores correctly.

**Cause.** This is F97 in the other order. `CheckHasNoLaterFork` accepts the marker of an earlier fork that the history lists, and the first
run has none. The abandoned line's later log segments and checkpoints remain, and the missing records before them are taken for damage.
`CheckHasSingleRun` notices only if the earlier run left a description that the copy did not replace, as a worker's first run does.

**Fix.** The commands that refuse F97's directories also refuse one whose last log segment does not continue the previous one, if an
earlier run's log in `parents/` has that segment's first record, or if an earlier fork's marker remains and its log does not. The mix goes
undetected if `parents/` was removed and the abandoned run has no marker (the first run, or a fork of release 0.3.0). Abandoned checkpoints
without such a segment are not detected either.

**Test.** `test_backup_updated_after_a_rollback_does_not_yield_the_abandoned_line`, `test_backup_of_an_abandoned_fork_is_refused_without_its_parents`.

**Since 0.4.0.** [One directory per run](run-directories.md) removes the cause. Test: `test_backup_of_an_abandoned_fork_yields_the_rollback`, `test_files_of_several_moments_yield_one_run`.

## F211: without `parents/`

The check compared a segment after a gap with the logs in `parents/`, so it missed the mixture once the user had removed them: `evaluate` gave step 260 of the abandoned run.
A gap alone proves nothing, because damage leaves one too. Three further kinds of evidence now count: a record that is not chained to its predecessor, a step beyond the fork's
`training.steps`, and a committed checkpoint with another definition. The second alone misses a fork that is stopped early; `mixed-stopped-fork-0.3.1.tar.xz` has that case.
