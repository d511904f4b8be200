# F501: a fork applied only a part of an edited `[data]` table

**Found by** an independent model's test of the fix of [F410](bug-F410-fork-data-from-the-record.md).

**Cause.** The first fix of F411 left out the replaced values and took the edited ones. No file had the resulting table, so every start with that CONFIG was refused.

**Fix.** The fork is refused, and names the replaced values.

**Test.** `test_config_does_not_restore_replaced_values_beside_an_edited_one`, which now also starts the fork.
