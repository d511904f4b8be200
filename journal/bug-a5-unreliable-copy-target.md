# A5: A slow or restarting worker stays the target of a copy

**Found by** an independent model's test.

**How it showed.** Commits stopped, although a healthy worker could have taken the copy.

**Cause.** The rank of a target covered only its disk.

**Fix.** A worker with a slow network, or with two restarts within two minutes, ranks last.

**Audits.** The simulator found that a replica which restarts more often than it can repeat a microbatch blocked the audit. It may
also be the leader or the coordinator, so it counts its own restarts in `metadata`. After three processes that each started a job,
finished no microbatch and lasted under two minutes, it loses its roles and microbatches, and its stage gets another auditor.
Cost: two more writes of `metadata` per start, and up to two idle minutes after a crash loop. If no other machine has the memory
for the stage, the audit still waits.

**Test.** `MirrorTest.ACopyAvoidsAWorkerWithASlowNetwork`, `ACopyAvoidsAWorkerThatKeepsRestarting` and `AnAuditDoesNotWaitForAReplicaThatKeepsRestarting`.
`AnAuditDoesNotWaitForAnIrreplaceableReplicaThatKeepsRestarting` is expected to fail. No fix was attempted, because it would have to waive the audit.
