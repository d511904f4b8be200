# R508: a stopped copy of a `launch` with an added worker forked the archive

**Found by** an independent model's test of the fix of R502.

**Cause.** The added worker had run the archive's own run, so its directory owned the archive, and uploaded the copy's fork. Only a live fork checked the other directories.

**Fix.** If one state directory of an output directory is a copy, `fork` first marks the others as copies (`PropagateCopyMark`). Empty `archive_owner` files undo that, as for any copy.

**Test.** `test_a_stopped_copy_that_has_run_with_a_new_worker_adds_a_fork_only_when_told_to`.
