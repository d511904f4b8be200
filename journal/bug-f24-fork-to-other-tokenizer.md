# F24: Workers without a stage fork to another tokenizer

**Found by** an independent model's test.

**How it showed.** `fork` exited 0 with a warning, and 99 steps were committed on another vocabulary.

**Cause.** Each worker compared the new data only with its own record of the tokenizer. One that never had the first data had no record, and one worker with data satisfied `fork`.

**Fix.** Every worker reports the digest of its record, to `fork` and in the survey of `--fork-at`. The new data must match all of them.

**Test.** `test_workers_without_a_stage_refuse_the_data_of_another_tokenizer`.
