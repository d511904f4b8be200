# F500: a CONFIG without weights or validation data inherited them

**Found by** an independent model's test of the fix of [F410](bug-F410-fork-data-from-the-record.md).

**Cause.** The first fix of F410 kept what CONFIG omits, but a start reads it as empty, and so refused that CONFIG after the fork.

**Fix.** A table with `data.train` gives all three settings, as in 074dfce0.

**Test.** `test_config_without_weights_or_validation_removes_them_as_in_a_start`.
