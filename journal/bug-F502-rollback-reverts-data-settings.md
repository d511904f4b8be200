# F502: a rollback that named one data setting reverted the others

**Found by** an independent model's test of the fix of [F410](bug-F410-fork-data-from-the-record.md).

**Cause.** `CheckAbandonedChanges` took any named data setting for a value of all three.

**Fix.** It compares the tables of the base run and the current run, and demands each setting that differs.

**Test.** `test_a_rollback_needs_a_value_for_each_changed_data_setting`.
