# F600: a fork of only `data.train_weights` took the files of another run

**Found by** an independent model's tests; also in 074dfce0. A run read one file of `web/*`, and a fork added nine more and `code/*`. `fork --set data.train_weights=[9, 1]` then trained on the first file of `web/` alone.
In reverse, such a fork read a file again that a rollback had removed.

**Cause.** New weights divide or join the recorded sources, so no source of the base run fits a pattern. `OpenKeptFiles` then tried its rule for re-sharded files, a prefix with the digest of a source, and accepted the source of any run.
`HasBaseTrainingFiles` checked only that the patterns still matched the base run's files, not that the fork read them.

**Fix.** If a list has a file of the source, only that list's digests count, and the base run's list comes first. The check now accepts a file's absence only if its pattern has a weight of 0.

**Twins.** Removing the weights dropped files in the same way. A pattern to which the base run gave a weight of 0 took the files of the latest run, even an abandoned one; those now come last.

**Limit.** The history does not say whether a fork at the step of an earlier one was a rollback. It counts as one if it returns to its parent's data. That matters only for a pattern with a weight of 0 in the base run.

**Tests.** The three tests of weights in `test_fork_file_lists.py`.
