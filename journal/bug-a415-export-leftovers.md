# A415: An export fails after a killed one, and transformers 4 cannot load some tokenizers

**Found by** an independent model's tests.

**How it showed.** In a restarted container, `export` failed on the temporary directory of a killed one. Inside a mount point,
that directory blocked every later export. transformers 4.57 lacks the classes `SentencePieceBackend` and `TokenizersBackend`.

**Cause.** The temporary name was the process ID, and nothing removed it. The export wrote or kept names of transformers 5.

**Fix.** The name is random, an export holds a `flock` on the directory, and the next one removes those that are unlocked.
`TokenizersBackend` is written as `PreTrainedTokenizerFast`, and a list of `extra_special_tokens` as `additional_special_tokens`,
which both releases read. For SentencePiece, the export has a class for release 4 as remote code; `tokenizer.json` would break
ties between unigram segmentations differently.

By hand, eleven kinds of exported tokenizer gave the same IDs in transformers 4.57.6 and 5.17, also after `save_pretrained`.

**Test.** `test_export_directories.py`, and `test_exported_tokenizer_names_classes_of_transformers_4`.
