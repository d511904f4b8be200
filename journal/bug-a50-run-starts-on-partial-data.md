# A50: A new run starts on partially copied data

**Found by** an independent model's test.

**How it showed.** Workers without `--stage` started before `shard*.bin` was copied, trained on the first shard, and exited 1 at the next restart.

**Cause.** A13's retry could define a new run's data digest.

**Fix.** A retry defines a run only if every file is named and has a header with its size. Otherwise it accepts only a known digest, and `status` asks for a restart, which is the cost.

**Test.** `test_first_start_does_not_train_on_partially_copied_data`.
