# T105: SentencePiece data lacks an added token that only the settings list

**Found by** an independent model's test.

**How it showed.** Training encoded `<think>` as text, and the export as one token.

**Cause.** `CheckAddedTokensAreKnown` skipped a checkpoint without a `tokenizer.json`.

**Fix.** It merges the settings into the SentencePiece vocabulary, and refuses new data that lacks an ordinary added token. A twin:
`prepare` ignored a new `pad_token` and a model's own keys such as `image_token`, and preferred the `additional_special_tokens` of
`special_tokens_map.json`. It now adds them in the order of transformers.

**Limit.** An unknown `bos_token` or `eos_token` is added only if the ID of a later token depends on it.

**Tests.** `test_sentencepiece_settings_with_an_added_token_are_refused_or_used`,
`test_sentencepiece_checkpoint_with_a_legacy_pad_token_trains`, `test_named_special_tokens_have_the_ids_of_transformers`.
