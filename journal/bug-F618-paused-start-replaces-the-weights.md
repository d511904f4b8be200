# F618: a paused start without the run's weights made a fork train on an excluded source

**Found by** an independent model's test. 074dfce0 has it too.

**How it showed.** A run had `--set data.train_weights=[1, 0]`. Its workers started with `--paused` and without that option. A fork that named the paths then trained on both sources.

**Cause.** A paused worker does not check its `[data]` table, but wrote it to the run's `resolved_config.toml`, from which a fork takes the values that it keeps.

**Fix.** A paused worker keeps the recorded table.

**Test.** `test_a_paused_start_without_the_weights_does_not_replace_them`.
