# T56: An export inserts a space after each special token

**Found by** an independent model's test.

**How it showed.** A checkpoint with `legacy = false` encoded `<|im_start|>user`, and its export `<|im_start|> user`.

**Cause.** The converted SentencePiece rules had a Prepend normalizer, which applies to each segment.

**Fix.** If such a source has a chat template, the export prefixes only the first segment. Like the source, and unlike
training, it then adds no space to a text that starts with one.

**Test.** `test_sentencepiece_data_keeps_the_chat_format`.
