# F201: A rollback keeps the abandoned fork's settings

**Found by** an independent model's test.

**How it showed.** A fork raised the learning rate, the loss rose, and `farpipe fork --fork-at` to an earlier step went on with the raised rate.

**Cause.** A fork inherited from the current run, and not from the run that computed its origin.

| option | result |
| --- | --- |
| Inherit from the current run, and print a note | The bug, with a note |
| Inherit from the origin's run | Silently drops an extension of `training.steps` or new data, which users of 0.3.1 expect to stay |
| Inherit from the origin's run, and refuse unless each differing setting is named | Chosen. The error prints the command that returns to the origin's values |

The comparison is between the origin's run and the current run, so a setting that one abandoned fork changed and another restored needs no value.
Derived changes count too, such as the `bf16` that AdamW selects. That replaced the code which searched the history for the precision to restore.

**Test.** `test_a_rollback_needs_a_value_for_each_change_that_it_abandons`, `test_a_live_rollback_needs_a_value_too_and_a_retry_does_not_fork_twice`.
