# T79: Explicit precision

**Found by** an independent model's test.

**How it showed.** Undoing a fork to AdamW discards an explicit bf16.

**Cause.** The fix of T57 took the precision of the run that computed the step.

**Fix.** It takes that of the last run without AdamW.

**Test.** `test_undone_fork_to_adamw_keeps_an_explicit_precision`.
