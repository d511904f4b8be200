# T76: Overwritten corpus

**Found by** an independent model's test.

**How it showed.** After `prepare --overwrite` with a lone `tokenizer.json`, an export has the previous tokenizer's chat template.

**Cause.** The replacement keeps `tokenizer_config.json`, which exports now read.

**Fix.** A corpus with a `tokenizer.json` replaces both Hugging Face files. A model's review led to two twins. `--overwrite` into a
checkpoint's directory deleted its `tokenizer.model` or replaced its `tokenizer.json`, and is now refused. A `tokenizer.json` that a
SentencePiece corpus had left in place took that corpus's end token, and now ignores it. A corpus that already has stale settings must be
prepared again.

**Tests.** `test_overwrite_discards_the_previous_tokenizer_config`, `test_overwrite_keeps_the_tokenizer_of_a_checkpoint`,
`test_leftover_tokenizer_json_ignores_the_end_token_of_the_next_corpus`.
