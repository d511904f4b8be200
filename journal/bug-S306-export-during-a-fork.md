# S306: `export` failed while a fork abandoned the step that it had selected

**Found by** [the independent check](independent-check-0.4.0.md).

**How it showed.** `export` without `--step` failed with "cannot load step 10" during a rollback to step 5. Repeating it succeeded.

**Cause.** `LoadCommittedStep` never accepts a step before the newest one of its first listing, and kept that bound when a later listing had another run.

**Fix.** A listing with a later run resets the bound. `evaluate` and `generate` share the function.

**Test.** `test_export_selects_the_newest_step_again_after_a_fork`.
