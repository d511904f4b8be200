# M26: A returning site deletes its newest checkpoints

**Found by** an independent model's test.

**How it showed.** It had no complete step until its first transfer ended.

**Cause.** Its checkpoints expired as soon as it had fetched the commit log.

**Fix.** A worker keeps the snapshots that it started with until a later one is mirrored.

**Test.** `MirrorTest.ASiteThatReturnsKeepsACompleteStep`.
