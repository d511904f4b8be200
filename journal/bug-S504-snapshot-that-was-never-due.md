# S504: a joiner with another `snapshot_every` that leaves again ends a mirrored run with status 5 (open)

**Found by** an independent model's test of the fix of M413. The last line said "Step 30, 60 is not mirrored" of steps from before the joiner's start.

**Cause.** `ListRetainedSteps` applies a peer's rule back to step 0, and `MirrorChecker::CheckMirror` excuses a step that no disk has only if no worker is away.

**Not fixed.** A rule needs the step from which it applies. Without that, the step cannot be told from one that only the absent worker has, and excusing it would turn a false alarm into a false status 0.

**Test.** `MixedRetentionTest.ASnapshotThatWasNeverDueIsNotReportedAsUnmirrored` expects the failure.
