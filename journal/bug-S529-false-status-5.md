# S529: a false status 5 after a rollback or an upgrade, if a worker is away (open)

**Found by** an independent model's test of the fix of S504.

**How it shows.** A rollback from step 330 to 250 ends at 300 with one spare worker away: "Step 210, 220, 230 is not mirrored". Those had expired before the rollback. An upgrade with another `snapshot_every` does the same. Nothing is missing.

**Cause.** A rollback records no `RetentionChange`. After an upgrade, `PolicyMerger::OnStoreOpened` knows no earlier rule, and ignores the `retention` file, which has it.

There is no test yet.
