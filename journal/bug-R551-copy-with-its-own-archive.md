# R551: a copy that had once had its own archive took over the original's

**Found by** an independent model's tests of 31e75ae4. It was a known limit of the fix of R521.

**How it showed.** A rolled-back copy got its own archive with `--set`, as its refusal advised. One later start without that option uploaded the rollback to the original's archive, and deleted its steps 20 to 60.

**Cause.** Creating an archive erased the mark of a copy, and `archive_owner` named no archive.

**Fix.** The file names the archive, the last run that the directory has seen there, and whether it has been a copy. A former copy remains one for every other archive.
Any other directory adds a fork to another location only if that has every run of its previous archive, as a moved archive does. Only an owner of the same location passes on its ownership.

**Option that was dropped.** Ownership by location alone refuses a fork that is made just after the archive, or its mount point, has moved.

**Cost.** A former copy whose own archive moves, and a run that returns to an earlier archive after a fork, need an empty `archive_owner`.

**Limit.** A copy from before the archive has no mark. While it has no fork, it is the archive's run, as a restored directory is.

**Tests.** `test_a_copy_with_its_own_archive_adds_no_fork_to_that_of_the_original`, and for the other direction `test_a_fork_follows_an_archive_that_has_moved`.
