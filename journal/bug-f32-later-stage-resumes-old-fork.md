# F32: A later stage resumes the fork that its command replaces

**Found by** a model.

**How it showed.** After a finished fork, all workers got the same `--fork-at` with another `data.train`. A worker of a later stage that started first resumed the old fork and exited 0.

**Cause.** Only stage 0 compared the data, and the other settings matched the old fork.

**Fix.** With options that it has no record of, any worker compares the data. If that differs or cannot be read, the worker waits for a peer that has either a new fork or the stored one.

**Test.** `test_a_later_stage_lets_stage_0_compare_the_data_of_a_fork`.
