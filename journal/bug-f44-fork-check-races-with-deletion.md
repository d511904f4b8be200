# F44: A fork's disk check races with a deletion

**Found by** a model's test of another fix.

**How it showed.** `fork` was refused with "cannot open ... No such file", on a healthy cluster under load.

**Cause.** `CheckFreeSpace` tested that a checkpoint existed and then opened it, while its worker deleted it.

**Fix.** A file that is gone counts as empty.

**Test.** `StoreTest.FreeSpaceIgnoresACheckpointThatIsDeletedMeanwhile`.
