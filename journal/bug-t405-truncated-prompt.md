# T405: `generate` silently drops the start of a long prompt

**Found by** an independent model's tests.

**How it showed.** Eight prompts that differed only at their start got the same continuation, and different ones from the export.

**Cause.** The cache and the rotary table had `training.sequence_length` rows, also for a checkpoint with many more positions.

**Fix.** They are sized for the prompt and `--max-tokens`, up to the export's `max_position_embeddings`. A longer prompt is read
whole too, as transformers does, with a warning. A refusal was rejected, because the export continues such a prompt.

**Cost.** The text changes where the earlier context was cut.

**Test.** `test_checkpoint_tokenizers.py`: `test_generate_reads_the_whole_prompt`.
