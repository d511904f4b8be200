# F58: The second step of a fork to another precision depends on a restart

**Found by** the simulator, at seed 1794.

**How it showed.** With `update_delay = 1`, healthy workers replayed the second step after a fork from int8 to bf16, got other states, and ended the run.

**Cause.** A codec version's factors are packed for the model's precision, which its bytes do not hold. The origin's version for that step stayed packed
for the parent's precision in memory, but was packed for the fork's after a load. Release 0.3.0 has the same code.

**Fix.** An update packs every version that it keeps for its own precision. Forks without `update_delay` keep their digests. Of the two results that such a
delayed fork had in 0.3.0, that of the load remains. A stored fork with the other one continues from its checkpoints, but cannot replay that step.
Keeping that too needs a setting with a `legacy_value`, which is not built.

**Test.** `test_fork_to_another_precision_replays_from_its_first_step`.
