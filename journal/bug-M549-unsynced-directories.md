# M549: `launch` and `export` did not sync the directories that they created

**Found by** an independent model's test, with an emulated power loss that keeps only what POSIX promises. ext4 and XFS usually hide it.

**How it showed.** After a power loss, `workers/` was gone with every commit, or an export's new parent directory was.

**Cause.** `create_directories` syncs nothing. A worker then found its directory present, and synced only its parent.

**Fix.** Both use `CreateDurableDirectory`, as `train` and `worker` do.

**Limit.** `prepare` syncs its directory's entry, but not those of further new parents. Its output can be made again.

**Tests.** `test_launch_syncs_the_parent_directories_that_it_creates` and `test_export_syncs_the_parent_directories_that_it_creates`.
