# F121: Moving a data path into the configuration file repeats an earlier fork

**Found by** an independent model's test.

**How it showed.** A run was forked at step 10 with `--set data.train` and a learning rate, and then at step 20. One worker of stage 0 kept the first fork's options
and followed the second. It was restarted without `--set data.train`, with a configuration file that names a copy of the same data. It forked at step 10
again, beside running workers that had passed step 40. With the copy's path in `--set`, it resumes. It also resumed before the fix of F114.

**Cause.** Since the fix of F114, `HasMovedData` (src/fork/run_selection.cc) is false for a command without a data option, even if its configuration file
names the content of the recorded option. The options then count as new. In F114, the file names other data than the fork's.

**Fix.** `HasMovedData` compares the content that the command's options and file really name with that of the fork. This replaces the first fix of
F114.

**Test.** `test_data_path_in_the_file_does_not_repeat_an_earlier_fork`.
