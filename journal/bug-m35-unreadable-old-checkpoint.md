# M35: One unreadable checkpoint blocks every reader

**Found by** an independent model's test.

**How it showed.** With an I/O error in step 100, `export`, `evaluate`, `pin` and `--fork-at` failed for the intact step 220.

**Cause.** `StoreReader::ListCheckpoints` skipped a damaged header, but threw for an unreadable one.

**Fix.** It skips both. Missing permissions are still an error, and `verify` still reports the file.

**Test.** `test_an_unreadable_file_does_not_block_the_use_of_another_step`.
