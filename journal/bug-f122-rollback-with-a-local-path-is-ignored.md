# F122: A rollback to a data fork's step is ignored if the command has a local data path

**Found by** an independent model's test.

**How it showed.** Every command had `--set data.validation` with a local path. The run was forked at step 10 with `--set data.train`, and at step 20 with another
learning rate. A start with `--fork-at 10` resumes the second fork, without an error. If the first fork changes the learning rate instead, the command is
not ignored. Release 0.3.0 does not ignore this command.

**Cause.** The fix of F114 exempts only commands with no data option. Here `NamesData` is true, and `ReadData` (src/fork/run_selection.cc) takes the
missing `data.train` for a dropped option (F86), so `HasMovedData` counts the options as used. The command is ambiguous, but is not refused.

**Fix.** That of F121. The command names other content than the fork's, so its options are new.

**Test.** `test_rollback_with_a_local_validation_path_is_not_ignored`.
