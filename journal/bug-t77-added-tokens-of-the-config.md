# T77: Added tokens of the config

**Found by** an independent model's test.

**How it showed.** Added tokens that only `tokenizer_config.json` lists have other IDs in training than in the export.

**Cause.** `prepare` loads only `tokenizer.json`.

**Fix.** Not attempted.

**Test.** `test_prepare_uses_added_tokens_of_tokenizer_config`, which is expected to fail.
