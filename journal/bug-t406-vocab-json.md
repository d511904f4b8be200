# T406: Weights with only vocab.json accept another tokenizer's data

**Found by** an independent model's tests.

**How it showed.** `train` accepted a corpus with a newly trained tokenizer for a Qwen2 checkpoint that had `vocab.json` and
`merges.txt`.

**Cause.** Only `tokenizer.json` and `tokenizer.model` counted as a tokenizer, so nothing was compared.

**Fix.** The data's vocabulary is compared with `vocab.json` and the added tokens of its settings. After a run on NumPy tokens,
the export has the checkpoint's files (T402).

**Cost.** Shards of `prepare` need their tokenizer beside them to start from such weights.

**Test.** `test_checkpoint_tokenizers.py`: `test_vocab_json_identifies_the_tokenizer_of_weights`.
