# T31: A data pattern omits unreadable directories

**Found by** an independent model's test.

**How it showed.** With `sources/*/train_*.bin` and one private source, another user trained without that source, and without a warning.

**Cause.** `glob` ignores errors by default. Even with a callback, it ignores those of a last component without wildcards, as in `sources/*/train.bin`.

**Fix.** Both are errors that name the directory. `lost+found` is exempt, since every ext4 mount point has one that only root can read. A run that began without such a directory needs a pattern that excludes it.

**Test.** `test_data_pattern_refuses_an_unreadable_directory`.
