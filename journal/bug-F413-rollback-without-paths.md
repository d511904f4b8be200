# F413: `--parent-data` by address recorded no paths

**Found by** an independent model's tests of 074dfce0. With the workers' configuration edited to the fork's data, stage 0 stalled at the first start after the rollback.

**Cause.** The client looked for the original run's paths only in a directory.

**Fix.** It asks the workers, which have them in that run's `resolved_config.toml`. If no worker can open that data, the fork is refused. See [the design](bug-F410-fork-data-from-the-record.md).

**Test.** `test_a_rollback_by_address_records_the_paths_of_its_data`, with the restart before and after the rollback.
