# T55: An export loses a chat model's stop token

**Found by** an independent model's test.

**How it showed.** With data from the checkpoint's `tokenizer.model`, the export no longer stopped at `<|im_end|>`.

**Cause.** The stop token was looked up only in the SentencePiece vocabulary, which lacks added tokens.

**Fix.** The added tokens of `tokenizer.json` and `tokenizer_config.json` count too.

**Test.** `test_sentencepiece_data_keeps_the_chat_format`.
