# T104: An unused special token without an embedding prevents training and prompts

**Found by:** an independent model's test.

**How it showed:** The settings of a checkpoint list a special token, such as a padding token, whose ID equals `vocab_size`. Neither the data nor the prompt contains it.
- With a `tokenizer.json`, `train` refuses the prepared corpus: "comes from a tokenizer of 401 tokens, but model.vocab_size is 400".
- With a SentencePiece model, and for a run of release 0.3.0, `generate` fails with that limit for a prompt that has another special token.

Release 0.3.0 trains the checkpoint and accepts the prompt.

**Cause:** `MergeAddedTokens` (src/data/added_tokens.cc, b66756a) adds every listed token. `prepare` writes the larger size to the shard headers, which `IdentifyTokenizer` compares with `model.vocab_size`. `FindRulesForPrompt` (src/data/tokenizer_export.cc) lacks the limit that `SelectTokenizer` has, so src/inference/generate.cc:149 throws.

**Fix:** none.

**Test:** tests/inference/test_added_token_limits.py, `test_unused_special_token_without_an_embedding_is_accepted`.
