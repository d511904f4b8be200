# T57: Undoing a fork to AdamW leaves Muon in bf16

**Found by** an independent model's test.

**How it showed.** After every option of the fork was reverted, the losses differed from the original run's.

**Cause.** The next fork inherited the precision that the change to AdamW had selected.

**Fix.** A fork back to Muon, from a step that Muon computed, takes that step's precision unless one is given.

**Test.** `test_undone_fork_to_adamw_restores_the_precision`.
