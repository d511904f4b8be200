# F96: Moving one worker's token files repeats an earlier fork

**Found by** an independent model's test.

**How it showed.** A run was forked at step 20 and then at step 50, both with `worker --fork-at`. One worker of stage 0 kept the first
fork's options and followed the second. Its token file was then moved, and it was restarted with the new path in `--set data.train`.
It forked at step 20 again, and the running cluster fell back from step 150. The data's content was the same.

**Cause.** The recorded arguments include the data's paths, so the new ones count as unused, and `HasUsedForkArguments` compares with
stored forks only if the directory has no record. `SelectWorkerRun` then matches only the runs since the last fork that a start made.

**Fix.** Options that differ from recorded ones only in the data's paths count as used if the content is that of their fork. A worker that
does not compare the data resumes when it meets a running peer.

**Test.** `test_moved_data_does_not_repeat_an_earlier_fork`.
