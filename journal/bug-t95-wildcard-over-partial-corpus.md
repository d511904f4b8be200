# T95: A wildcard directory skips a partly installed corpus

**Found by** an independent model's test.

**How it showed.** After an interrupted `prepare --overwrite`, a run on `corpora/*/train_*.bin` trained without that corpus.

**Cause.** The markers of an unfinished replacement were sought in the pattern's unexpanded directory.

**Fix.** Every directory that the pattern matches is checked.

**Test.** `test_wildcard_directory_refuses_a_partly_installed_corpus`.
