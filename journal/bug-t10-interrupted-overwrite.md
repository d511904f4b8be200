# T10: A repeated `prepare --overwrite` loses the corpus's tokenizer

**Found by** an independent model's test.

**How it showed.** After a kill, 30 of 36 half-replaced corpora came back with other settings.

**Cause.** The tokenizer was loaded before the interrupted replacement was completed.

**Fix.** It is loaded afterwards, and no command reads a tokenizer from a half-replaced corpus.

**Test.** `test_interrupted_overwrite_keeps_the_corpus_tokenizer`.
