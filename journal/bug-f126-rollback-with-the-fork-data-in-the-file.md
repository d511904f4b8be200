# F126: A rollback to a data fork's step is ignored once the configuration file names that data

**Found by** an independent model's test.

**How it showed.** A run was forked at step 10 with `--set data.train`, and the path was then written into the configuration file. The run was forked at
step 20 with another learning rate. Workers that start with only `--fork-at 10` resume the second fork, without an error. With the file unchanged, they
roll back. They also did before the fix of F121. Release 0.3.0 has the bug too. It breaks P44 and P48.

**Cause.** `HasMovedData` (src/fork/run_selection.cc) finds the first fork's content in the file, so the options count as used, although the directory's
last start had other options. The command is ambiguous: it may be a leftover, as in F121, or a rollback, as in F114. It is not refused, because
`RepeatsReplacedArguments` finds no `--set` that a later fork has replaced.

**Fix.** None. The command cannot be told from that of F121, where a fork would roll a running cluster back by accident, and that is worse. Refusing
it would end the worker of F121.

**Test.** `test_rollback_with_the_fork_data_in_the_file_is_not_ignored`, which is expected to fail.

**In release 0.4.0** ([explicit-forks.md](explicit-forks.md)). The two meanings are now two commands: a start resumes, and `farpipe fork` rolls back. The tests are now `test_a_leftover_option_and_a_rollback_are_different_commands`.
