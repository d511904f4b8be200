# M213: a migrated log has no copy

Only `CommitLog::Append` wrote `commit_copies/`. A finished run of release 0.3.1 has no later append, so M206 remained after its migration:
with one damaged byte in the last record, `export` gave an earlier step.

The migration now writes a copy of each segment before it removes the old files. It does not call `SegmentCopies::ReplaceCopy`, which neither
syncs nor reports errors and relies on the next append. The cost is that `migration.cc` repeats the copy's file name.
Records after a gap get no copy, as in `Append`.

`MigrationTest.ReadersTakeADamagedLastRecordFromTheCopyOfTheLog` failed for 5 of its 6 directories before the fix.
