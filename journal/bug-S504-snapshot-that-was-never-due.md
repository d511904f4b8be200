# S504: a joiner with another `snapshot_every` that leaves again ends a mirrored run with status 5

**Found by** an independent model's test of the fix of M413. The last line said "Step 30, 60 is not mirrored" of steps from before the joiner's start.

**Cause.** `ListRetainedSteps` applies a peer's rule back to step 0, and `MirrorChecker::CheckMirror` excuses a step that no disk has only if no worker is away.

**Fix.** A worker that sees a further rule take effect records the step and the rules before it (`RetentionHistory`). It stores that, and sends it with its roster, so flooded records do not grow.
The end does not report a snapshot of which no worker has a stage if those earlier rules had not saved it, or had deleted it. A snapshot that exists is still mirrored.
This also covers a restart of all workers with another `snapshot_every` or a higher `keep_snapshots`.

**Option that was dropped.** A start step in the rule itself would need its worker to know the past, which a joiner does not.

**Limits.** A peer's rule counts from one commit interval and `kMaxUncommittedSteps` after the observer's last commit, because those steps may have been computed already.
A rule that was in force once, ended and returns is not recorded again, so it can still cause the false alarm.
See also [M527](bug-M527-late-observer-of-a-rule.md) and [S529](bug-S529-false-status-5.md).

**Tests.** `RetainedSnapshotsTest`, `MixedRetentionTest.ReplacementsKnowTheSnapshotsThatARestartHasNotMadeDue`, `AMissingSnapshotThatWasDueAfterAChangeIsReportedAsUnmirrored` and `MixedRetentionTest.ASnapshotThatWasNeverDueIsNotReportedAsUnmirrored`.
