# F605: `--set data.train_weights=[]` on a single source was not recorded

**Found by** an independent model's tests. A later `--set data.train=[A, B]` failed with "data.train_weights has 1 entries".

**Cause.** A fork recorded its table only if the data's digest changed. That covers neither the weight of a single source nor a pattern with a weight of 0.

**Fix.** A fork also records its table if it changes the number of weights.

**Wrong guess.** The first version left out rollbacks, which then kept the abandoned weight. The tester's random forks showed that.

**Limit.** If the current fork has no commit yet and nothing else changes, both have one run ID, so the second is refused. It was first taken for a repetition, and dropped.

**Tests.** `test_a_fork_records_that_a_single_source_has_no_weight` and `test_a_rollback_removes_the_weight_of_a_single_source`.

**Its twin.** A test of this fix found that a fork which replaced or reordered a pattern with a weight of 0 was accepted and dropped, so a later fork of the weights trained on the old pattern.
Those patterns are compared too (`test_a_fork_records_a_replaced_pattern_that_has_weight_0`).
A further test found the same through CONFIG, which is fixed too. Patterns that are split differently, without weights and with the same files, are still not recorded (F619).
