# T105: SentencePiece data lacks an added token that only the settings list

**Found by:** an independent model's test.

**How it showed:** A checkpoint has `tokenizer.model` and no `tokenizer.json`, and lists the ordinary token `<think>` in `added_tokens_decoder` or `added_tokens.json`. `prepare` encodes it as text, `train` accepts the corpus, and the export encodes it as token 380, which training never saw. Release 0.3.0 does the same. This is a remainder of T77.

**Cause:** `CheckAddedTokensAreKnown` (src/data/added_tokens.cc:108) returns if the source files have no `tokenizer.json`. The export copies the settings, whose tokens transformers adds.

**Fix:** none.

**Test:** tests/inference/test_added_token_limits.py, `test_sentencepiece_settings_with_an_added_token_are_refused_or_used`.
