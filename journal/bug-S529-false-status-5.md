# S529: a false status 5 after a rollback or an upgrade, if a worker is away

**Found by** an independent model's test of the fix of S504.

**How it showed.** A rollback from step 330 to 250 ended at 300 with one spare worker away: "Step 210, 220, 230 is not mirrored". Those had expired before the rollback. An upgrade with another `snapshot_every` did the same. Nothing was missing.

**Cause.** The policy is a function of step numbers, and `RetentionHistory` knew of neither event.

**Fix.** A fork lists the steps that it abandons, so its parent had reached them. A snapshot that had expired by then is not expected. A worker without a stored history takes its previous rule from the `retention` file.

**Limits.**
- A fork of a directory also lists uncommitted steps, so a snapshot that their commit would have deleted is not expected either.
- After an upgrade that also changes the settings, a worker does not know the rules that other workers had under the earlier release.
- A cluster that was restored from its archive lacks the earlier snapshots, and names them if a worker is away at the end. That report is true: the policy retains them, and no site has them.

**Tests.** `MixedRetentionTest.ASnapshotThatExpiredBeforeARollbackIsNotReportedAsUnmirrored` and `ASnapshotThatWasNotDueUnderTheRecordedPolicyIsNotReportedAsUnmirrored`.
