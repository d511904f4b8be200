# M33: A failed repair of the log hides the whole store

**Found by** an independent model's test.

**How it showed.** A worker that restarted on a full disk with a leftover `commits/pending` restarted the run at step 1.

**Cause.** Recovery rewrites a segment, and `Store::Open` deferred its changes only on a read-only disk.

**Fix.** It defers them after any failed system call, and reports a disk error. Temporary files are removed first, and checkpoints can be deleted meanwhile, since the repair may need their space.

**Test.** `OpensDespiteAFailedRepairAndRepeatsIt`, `DeletesACheckpointWhileARepairLacksSpace`.
