# R621: one moved directory stops the forks and the retention of a restored cluster (open)

**Found by** an independent model's test of the fix of R524, of which it is a regression.

**How it showed.** Three workers were restored from the archive. One directory moved to another disk and path, ran, and was drained. The other two then refused every fork,
and kept 21 archived steps instead of 2. Uploads continue, and nothing is lost. A cluster whose archive an earlier build created behaves in the same way.

**Cause.** Such a cluster has no confirmed owner, so `MergePeerRoles` makes each directory that meets the moved one a copy, durably.

**Why it is open.** The files of these workers equal those of workers that restored from the archive and then joined a copy, which must not fork it (R524).
Confirming a restored directory, or dropping the mark when the copy is retired, would bring that loss back. Neither was implemented.

**Workaround.** Empty `archive_owner` in one state directory of the running cluster. The workers that were marked inherit its confirmation.

**Test.** `test_a_restored_cluster_is_forked_after_its_moved_directory_is_retired`, which is expected to fail.
