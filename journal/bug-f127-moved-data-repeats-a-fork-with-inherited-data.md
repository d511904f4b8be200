# F127: Moving a validation file repeats a fork that inherited its training data

**Found by** an independent model's test.

**How it showed.** Every command had `--set data.validation` with a local path. A run was forked at step 10 with `--set data.train`, at step 20 with a
learning rate, and at step 30. One worker of stage 0 kept the second fork's options and followed the third. It was restarted with another path to the same
validation data. It forked at step 20 again, and the running workers, which had passed step 50, followed it. It resumes with the old path, or if its
options include `--set data.train`. The bug precedes the fix of F121, but release 0.3.0 resumes. It breaks B1, P43 and P44, and the manual's "Other paths
to the same data do not make options new".

**Cause.** `HasMovedData` (src/fork/run_selection.cc) compares the content that the command and its file name with the fork's. The second fork kept the
first fork's training data, while the file still names the original. The digests therefore never match, and the options count as new. The same happens
to a fork's own command after it has dropped `--set data.train` (F86).

**Fix.** If the recorded fork kept its parent's data, and the command does not set `data.train`, the data of any run of the history counts as moved.

**Test.** `test_moved_validation_data_does_not_repeat_a_fork_with_inherited_data`.
