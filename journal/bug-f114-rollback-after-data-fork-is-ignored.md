# F114: A rollback to the step of an earlier data fork is ignored

**Found by** an independent model's test.

**How it showed.** Workers forked with `--fork-at 10 --set data.train=B`, and later with `--fork-at 20 --set optimizer.learning_rate=0.03`. They were then
started with only `--fork-at 10`, options that they had never had. They resumed the fork of step 20, with no rollback and no error. If the first fork
changes the learning rate instead of the data, they roll back, as release 0.3.0 does in both cases.

**Cause.** `HasMovedData` (src/fork/run_selection.cc), the fix of F96, removes the data options from both sides, so a command with no data option equals
the recorded one. `ReadData` gives such a command the current data, which is that of the first fork. The options then count as used.

**Fix.** The command's own data is compared with the fork's, and not the current data. A first fix exempted every command without a data option, which
caused F121 and missed F122.

**Test.** `test_rollback_to_the_step_of_an_earlier_fork_is_not_ignored`.
