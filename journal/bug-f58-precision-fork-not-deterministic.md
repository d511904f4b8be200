# F58: The second step of a fork to another precision depends on a restart

**Found by** the simulator, at seed 1794.

**How it showed.** With `update_delay = 1`, healthy workers replayed the second step after a fork from int8 to bf16, got other states, and ended the run.

**Cause.** A codec version's factors are packed for the model's precision, which its bytes do not hold. The origin's version for that step stayed packed
for the parent's precision in memory, but was packed for the fork's after a load. Release 0.3.0 has the same code.

**Fix.** A delayed fork packs its origin's versions for its own precision. A first attempt did that only in the update, and failed 17 seeds, because
the second step's tasks can also run on the origin. Forks without `update_delay` keep their digests. A new delayed one stores `fork_repacks_codec`.
One of release 0.3.0 lacks that line, and is computed as that release did, so it replays from its origin with its stored digests. Its second
step still depends on whether its first was loaded, because the directory does not record which happened.

**Test.** `test_fork_to_another_precision_replays_from_its_first_step` and `test_stored_fork_replays_from_its_origin`.
