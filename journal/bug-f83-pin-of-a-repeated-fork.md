# F83: Pin of a repeated fork

**Found by** an independent model's test.

**How it showed.** After an identical fork is repeated, a fork at the abandoned pin replays, and stalls without the earlier data.

**Cause.** Both runs have one ID, so the later run's record is selected, but the states are under the earlier run's `pinned/`.

**Fix.** A switch restores the checkpoints of every earlier run that has the ID of the line's run at that step.

**Test.** `test_fork_at_a_pin_after_a_repeated_fork_loads_the_pin`.
