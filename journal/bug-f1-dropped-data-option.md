# F1: Dropping `--set data.train` beside a leftover `--fork-at` rolls back

**Found by** an independent model's test.

**How it showed.** After `--fork-at 10 --set data.train=B`, a start with only `--fork-at 10` forked again, with the same settings and data.

**Cause.** The file's earlier data did not match the fork, although a new fork would have ignored it too.

**Fix.** If a fork with the same other arguments set the data, and the file names an earlier run's data, the command resumes. `--revert data` still returns to that data.

**Test.** `test_dropping_the_data_option_of_a_fork_does_not_roll_back`, `test_train_resumes_without_the_data_option_of_its_fork`.
