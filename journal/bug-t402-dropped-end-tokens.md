# T402: An export drops the checkpoint's end tokens

**Found by** an independent model's tests.

**How it showed.** A checkpoint without a tokenizer had `eos_token_id = [0, 1]`. The export had null, or 0 with `--tokenizer`, and
no `generation_config.json`.

**Cause.** The model's settings were stored only as source files of a tokenizer that has settings itself. A corpus with a trained
tokenizer lost them too.

**Fix.** They are always recorded. If the tokenizer is unknown, a `TokenizerFile` without content carries the checkpoint's files,
so the stored format is unchanged. It ranks below every real file. Forks inherit it, and it is merged into a tokenizer that a fork
or `--tokenizer` brings.

**Cost.** Earlier releases cannot export such a run.

**Test.** `test_checkpoint_tokenizers.py`: `test_export_keeps_the_end_tokens_of_weights_without_a_tokenizer`.
