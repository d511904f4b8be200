# A5: A slow or restarting worker stays the target of a copy

**Found by** an independent model's test.

**How it showed.** Commits stopped, although a healthy worker could have taken the copy.

**Cause.** The rank of a target covered only its disk.

**Fix.** A worker with a slow network, or with two restarts within two minutes, ranks last.

**Still open.** The simulator found that a replica which holds the last commit, and restarts without any downtime more often than it can repeat a microbatch, blocks that step's audit. That wait is the commit rule's, and no fix was attempted.

**Test.** `MirrorTest.ACopyAvoidsAWorkerWithASlowNetwork` and `ACopyAvoidsAWorkerThatKeepsRestarting`. `AnAuditDoesNotWaitForAReplicaThatKeepsRestarting` is expected to fail.
