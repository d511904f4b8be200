# T77: Added tokens of the config

**Found by** an independent model's test.

**How it showed.** Added tokens that only `tokenizer_config.json` lists have other IDs in training than in the export.

**Cause.** `prepare` loads only `tokenizer.json`.

**Fix.** `prepare` merges the tokens of `tokenizer_config.json`, `added_tokens.json` and `special_tokens_map.json` into the corpus's
`tokenizer.json`, with the IDs and flags that transformers gives them. That changes the digest only if the files disagree. New data that
lacks such a token is refused. A twin: `special_tokens_map.json` overrode the end token that an export wrote to `tokenizer_config.json`,
so the export now changes both.

**Runs that trained without the tokens** (0.4.0). `export` and `generate` compare the settings with the tokenizer that encoded the data, and
remove each token that it encoded as text: ordinary ones, and special ones if the run parses those. A refusal was the other option, but
would leave such a run without any export. Removing a token shifts the IDs of later ones, which a checkpoint may have trained, so an
unused special token then keeps its ID. A twin: `export --tokenizer` with such settings. A first attempt took the shards' identity as the
sign that `prepare` wrote the data, but a record with a file has none; `document_tokens` is the sign.

**Limits.** If a 0.3.0 fork added chats with another tokenizer file than the run's first, the record cannot say which tokens they had. A SentencePiece `tokenizer.model` gets no added tokens,
so its data is refused if it lacks one (T105).

**Tests.** `test_prepare_uses_added_tokens_of_tokenizer_config`, `test_every_list_of_added_tokens_gives_the_ids_of_transformers`,
`test_sentencepiece_data_without_an_added_token_is_refused`,
`test_data_without_an_added_token_of_the_checkpoint_is_refused`, `test_special_tokens_map_does_not_override_the_exported_end_token`,
`test_given_settings_do_not_export_an_untrained_token`, `test_run_of_release_0_3_0_exports_the_tokens_that_it_trained`.
