# T103: A fork trains an added token that the export and `generate` lack

**Found by:** an independent model's test.

**How it showed:** A run starts from a checkpoint. The user lists `<think>` in `added_tokens_decoder` of a copy of its `tokenizer_config.json`, prepares plain text with that copy, and forks to the new data. The fork is accepted and trains on token 380. The export encodes `<think>` as text. Every command exits with status 0.
A run of release 0.3.0 whose settings list the token is affected too: after a fork to data that was prepared again, its export has the token, but `generate` encodes it as text.

**Cause:** `TokenizerFile::MatchesDigest` (src/data/tokenizer_file.cc:61) also matches the source `tokenizer.json`. Since b66756a, `prepare` adds tokens to the content, so `DiffersFrom` (src/data/data_tokenizer.cc:108) treats two vocabularies as equal. `MergeCorpusSettings` keeps the recorded content and, for plain text, the recorded settings. `CheckRunAddedTokens` checks only for tokens that the data lacks.

**Fix:** none.

**Test:** tests/inference/test_added_token_limits.py, `test_fork_to_data_with_an_added_token_is_refused_or_exported`.
