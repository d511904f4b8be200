# S612: on a noisy loss, the advice after a divergence abandoned healthy steps

**Found by** an independent model's test of the fix of S536.

**How it showed.** In two of three seeds, the advised step was 300 or 500 steps too early, although the validation loss was flat.

**Cause.** A candidate's single loss lowered the bound without the margin for noise that a window gets, so a snapshot with an easy batch disqualified all later ones.

**Fix.** It gets the same margin.

**Test.** `RecoveryStepTest.ASnapshotWithAnEasyBatchDoesNotDisqualifyLaterOnes`.
