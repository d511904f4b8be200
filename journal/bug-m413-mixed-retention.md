# M413: Workers with different `[checkpoint]` settings keep no complete snapshot, or never finish

**Found by** an independent model's tests.

**How it showed.** With `snapshot_every` 100 in stage 0 and 70 in stage 1, no snapshot had both stages, and all workers exited with 0. With a lower `history_mib` on one
worker, as the refusal of a small disk advised, the run stayed in `mirroring` for ever. A rolling change of a setting has such a mix while it lasts.

**Cause.** Each worker applied its own `RetentionPolicy`. A leader ordered copies by its policy, and their target ignored the orders by its own.

**Fix.** `PolicyMerger` makes every worker's policy the union of all: the snapshots of every rule, the shortest commit interval and the highest `keep_last`. The archive's uploads follow it.
- A worker's flooded record has its rule, and the rules of the absent workers that it knows. The policy is a function of those records, so connected workers agree.
- A worker stores the rules that differ from its own, so an outage of the only worker with a rule deletes nothing, even across restarts. Equal rules are not stored, so a dead
  machine does not hold back a change of all the others.
- A worker that restarts with other settings pins what its earlier ones kept, once it has the log. So do the peers that stored its rule (M507). Its peers defer those deletions for 30 s after every worker has its log.
  Otherwise the last restart of a rolling change pins steps that the others have just deleted.

|option|why not|
|---|---|
|Refuse a worker with other settings|No rolling change would be possible, and an old file on a replacement would stall its stage|
|The newest or the smallest setting wins|One joiner would delete the history of all|
|A target declines a copy|The run would finish, but the snapshots would stay incomplete|

**Cost.** One worker's higher settings take disk space on all, beyond what their check at the start has counted; each logs a warning that names it. A lower value takes effect
only when no worker has the higher one, and an absent worker counts for 24 hours or until `forget`. A record has a rule only if that differs from the default: with
the rule and a set in every record, each worker needed 1,008 bytes per peer, and `ScaleTest` allows 900.
`archive` itself is not merged: workers with different locations complete no archived step, which `archive_behind` reports.

**Tests.** `MixedRetentionTest` in the simulator, `MergedPolicyTest`, and `test_stages_with_different_snapshot_intervals_complete_both_in_the_archive`.
