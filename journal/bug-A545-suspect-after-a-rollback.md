# A545: after a rollback, no audit cleared a healthy suspect

**Found by** an independent model's test.

**How it showed.** Two machines disagreed on step 601. The operator replaced the faulty one, and rolled back to step 50. The replacement audited the other for 100 steps, and died. The stage then stalled for the dispute of step 601.

**Cause.** Only an audit of the disputed step or a later one clears a suspect, and `Suspicion::step` had no run.

**Fix.** A suspicion records its run. If a fork has abandoned the disputed step, an audit of any step of that fork clears it. The field is appended to the metadata, and reads as run 0 in earlier files.

**Rejected:** lowering the threshold when the disputed step is far ahead of the agreed one. A leader that returns from a partition would then clear a suspect by audits from before the dispute.

**Test.** `SuspicionTest.AnAuditOfAnyStepOfARollbackClearsAnEarlierSuspect`.
