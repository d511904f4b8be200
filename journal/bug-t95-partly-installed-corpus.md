# T95: A wildcard directory hides an interrupted `prepare`

**Found by** an independent model's test.

**How it showed.** `prepare --overwrite` is killed, or gets a disk error, while it moves the new files into the corpus directory. A new run with `data.train = "corpora/*/train_*.bin"` then trains without that corpus, and exits 0. A pattern that names the directory is refused.

**Cause.** `CheckDirectories` looks for the markers in the pattern's unexpanded parent path. The second check needs a shard and the tokenizer to be in the directory.

**Fix.** None.

**Test.** `test_wildcard_directory_refuses_a_partly_installed_corpus`, which is expected to fail.
