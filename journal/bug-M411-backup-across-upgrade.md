# M411: A backup that spans a rollback of 0.3.1 and the upgrade yields the abandoned run

**Found by** an independent model's tests.

**How it showed.** `rsync -a` updated one backup after step 300, after a rollback to step 100 that ended at 150, and after the upgrade. `export` of the
restored backup wrote the abandoned step 300. A worker passed that record to its peers, and the cluster ended.

**Cause.** The backup keeps the old top-level files, which mix two runs, beside the migrated `runs/`. `CheckLegacyFilesAreNotMixed` took any record in `runs/`
as proof that the check had passed. Readers and the migration then gave the abandoned segment to the fork.

**Fix.** The check also runs on a migrated directory. If `runs/` has the last run that the old files name, it has all that they had, so `ReadLegacyLayout`
gives a mixed top level to no run: readers ignore it, and a start moves to `lost/` what `runs/` lacks. Any other mixture is refused, as before a migration.
After a gap, a segment counts as abandoned unless the migrated log has it (restricted by M503).

If only the checkpoints are mixed, `fork` took the abandoned ones for steps that the log had lost. A top-level checkpoint that no log commits, and that an
earlier run with another ID has too, now counts only as that run's (extended by S503).

Another twin: after a rollback to a multiple of 256, the abandoned segment continues the hash chain too. The chain no longer decides that segment.

| option | result |
| --- | --- |
| Refuse the backup | It is complete and correct, and nothing says which files to remove |
| Always ignore the top level once `runs/` has the run | After a crash before the metadata's version is raised, release 0.3.1 can go on committing there. An old backup also restores lost checkpoints that way |
| Ignore it only if it is mixed | Chosen |

**Limit.** A directory into which 074dfce0 has already migrated such a mixture is not repaired. Restore the backup again.

**Tests.** `test_backup_across_upgrade.py`, and `MixedBackupTest` for the last twin.
