# A5: A slow or restarting worker stays the target of a copy

**Found by** an independent model's test.

**How it showed.** Commits stopped, although a healthy worker could have taken the copy.

**Cause.** The rank of a target covered only its disk.

**Fix.** A worker with a slow network, or with two restarts within two minutes, ranks last.

**Test.** `MirrorTest.ACopyAvoidsAWorkerWithASlowNetwork`.
