# T103: A fork trains an added token that the export lacks

**Found by** an independent model's test. A regression of the fix of T77.

**How it showed.** A fork to plain text whose settings list a further token was accepted, but the export and `generate` encoded that
token as text.

**Cause.** Two tokenizers with the same source `tokenizer.json` count as equal, although `prepare` now adds tokens to it.

**Fix.** New data is refused if it can contain an added token that the export or `generate` would lack. If the run's own settings list
the token, as they may in a run of release 0.3.0, the fork records the extended tokenizer. The error for a mixture of corpora with and
without the tokens names the one to prepare again.

**Tests.** `test_fork_to_data_with_an_added_token_is_refused_or_exported`, `test_fork_adopts_an_added_token_of_the_recorded_settings`,
`test_mixture_error_names_the_corpus_without_the_added_tokens`.
