# R611: each fork cost the archive a snapshot

**Found by** an independent model's test.

**How it showed.** After 8 forks between two snapshots, the archive had none of its 3 snapshots. The workers kept all.

**Cause.** `ArchiveRetention` counted origins among the newest `archive_keep_snapshots`.

**Fix.** Only periodic snapshots and the final step count. An existing test had required the wrong deletion ([changed tests](test-changes.md)).

**Test.** `ArchiveRetentionTest.AbandonedStepsExpireOnceTheForkHasAnArchivedSnapshot`.
