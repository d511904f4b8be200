# T400: A checkpoint's tokenizer.model replaces its tokenizer.json

**Found by** an independent model's tests.

**How it showed.** After a run on NumPy tokens, the export gave 300 of 300 documents other IDs than in training, `export
--tokenizer tokenizer.json` was ignored, and `generate` never stopped at an added end token. A tiktoken `tokenizer.model` made
`train` refuse.

**Cause.** Without a digest in the data, `ReadCheckpointTokenizer` took the first file of its list. `GenerateText` cut the logits
to that file's size.

**Fix.** The run takes `tokenizer.json` with the added tokens of its settings, as transformers does, unless the data names
`tokenizer.model` by its digest. The same holds for a transformers directory that has the NumPy files in it. `--tokenizer` chooses
between the two files if the tokens are not from `prepare`. `generate` can sample an end token that only the settings add, which a
checkpoint without `tokenizer.json` needs.

**Cost.** `generate` needs Python for such a run. A run that an earlier release recorded needs `--tokenizer
CHECKPOINT/tokenizer.json`: its record cannot be told from that of tokens with only a `tokenizer.model` beside them.

**Test.** `test_checkpoint_tokenizers.py`: `test_numpy_tokens_take_the_tokenizer_json`,
`test_generate_stops_at_an_added_end_token`.
