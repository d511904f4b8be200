# M544: a pin file that was deleted under a running worker was never written again

**Found by** an independent model's test.

**How it showed.** The file was deleted on one of two workers, and the other drained. After a restart, retention deleted the pinned step.

**Cause.** `PinReplicator` compared the known pins only with its memory of what it had stored.

**Fix.** A worker with pins lists their directory every 5 s, as it does for its snapshots, and writes the missing files.

**Limit.** A drain and a restart within those 5 s still lose the pin.

**Test.** `MixedRetentionTest.AWorkerWritesADeletedPinFileAgain`.
