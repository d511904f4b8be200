# T104: An unused token without an embedding prevents training and prompts

**Found by** an independent model's test. A regression of the fix of T77.

**How it showed.** `train` and `generate` refused a checkpoint whose settings list a token with an ID of `model.vocab_size` or more.

**Cause.** The size of the merged tokenizer was compared with `model.vocab_size`.

**Fix.** Tokens that only the settings add may exceed that size. Data that contains one is refused, and `generate` encodes it as text.

**Limit.** Shards without their `tokenizer.json` beside them are still refused by the size in their headers.

**Tests.** `test_unused_special_token_without_an_embedding_is_accepted`, `test_data_with_a_token_without_an_embedding_is_refused`.
