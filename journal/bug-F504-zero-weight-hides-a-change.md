# F504: a weight of 0 hid a changed source

**Found by** an independent model's test of the fix of [F410](bug-F410-fork-data-from-the-record.md).

**Cause.** New weights may omit as many recorded sources as they set to 0, but the check also counted the weights that were 0 before.

**Fix.** It compares with the weights of the base run.

**Test.** `test_a_weight_of_zero_does_not_hide_a_changed_source`.
