# M31: Undoing a short rollback pins steps

**Found by** an independent model's test.

**How it showed.** The fork announced pins although `[checkpoint]` was unchanged.

**Cause.** The previous policy's final step was below the last commit, so its count of later checkpoints was negative.

**Fix.** Both policies are compared with the current final step.

**Test.** `test_undoing_a_short_rollback_pins_nothing`.
