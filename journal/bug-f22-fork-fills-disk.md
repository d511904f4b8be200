# F22: a fork passed the disk check and filled the disk

Found by an independent model's test.

**Symptom.** An extension of a run with 11 checkpoints of 2 MiB on a disk of 32 MiB was accepted, and then failed.

**Cause.** The check counted the stored checkpoints as available, but the switch links them into `parents/`, so their
expiry frees nothing.

**Fix.** Before a switch, a checkpoint counts as available only if the fork retains it until its last step, because the
estimate includes those. The same rule now credits such checkpoints after the switch. A fork that fits only if
`parents/` is removed in time is refused.

**Tests.** `StoreTest.FreeSpaceExcludesExpiringCheckpointsThatAForkWillLink`.
