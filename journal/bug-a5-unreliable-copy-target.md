# A5: A slow or restarting worker stays the target of a copy

**Found by** an independent model's test.

**How it showed.** Commits stopped, although a healthy worker could have taken the copy.

**Cause.** The rank of a target covered only its disk.

**Fix.** A worker with a slow network, or with two restarts within two minutes, ranks last.

**Audits.** The simulator found that a replica which restarts more often than it can repeat a microbatch blocked the audit. It may
also be the leader or the coordinator, so it counts its own restarts in `metadata`. After three processes that each started a job,
finished no microbatch and lasted under two minutes, it loses its roles and microbatches, and its stage gets another auditor.
Cost: two more writes of `metadata` per start, and up to two idle minutes after a crash loop.

**Withdrawal.** Such a replica still held up a stage that no other machine had the memory for, and the rule for a second site. It now
[withdraws](bug-a6-slow-remote-replica.md). Where no machine can replace it, it stays and the audit waits. Counting it as down was built first, and
[taken back](audits-and-takeovers.md), because its stage then committed unaudited steps without limit.

A process also counts if it only began to fetch its state. With 10 Mbit/s per machine, such a worker was never recognized, and its repeated
transfers left 2 commits in 60 s; with the change, there were 4, and 3 before any of these changes (one run each, on loaded cores; the script ends at 3).

**Test.** `MirrorTest.ACopyAvoidsAWorkerWithASlowNetwork`, `ACopyAvoidsAWorkerThatKeepsRestarting` and `AnAuditDoesNotWaitForAReplicaThatKeepsRestarting`.
Also `WithdrawalTest.TheOnlyPossibleAuditorStaysInACrashLoop` and `ACrashLoopInASecondSiteDelaysNoCommit`.
