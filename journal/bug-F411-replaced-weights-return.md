# F411: a fork with CONFIG returned to replaced weights

**Found by** an independent model's tests of 074dfce0. After a retired source's files were deleted, or `data.validation` was edited, a fork with the old CONFIG took its weights again: a share of 0.1 became 0.9.

**Cause.** CONFIG's data counted as replaced only as a whole, and only if it could be opened.

**Fix.** Each setting is compared by itself with the tables of the history, as all other settings are, and a note names each one that is left out. If CONFIG also has an edited value, the fork is refused, because no start would accept the mixture of both. Patterns under other paths are recognized by their files.
A replaced pattern that matches only new files counts as named. See [the design](bug-F410-fork-data-from-the-record.md).

**Tests.** `test_config_does_not_restore_replaced_values_beside_an_edited_one`, and the random forks of `test_fork_data.py`, which delete retired files.
