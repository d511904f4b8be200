# T54: A table's `_checkpoints/` becomes training text

**Found by** an independent model's test.

**How it showed.** Spark's streaming offsets were read as documents.

**Cause.** The list of metadata names, from the fix of T3, lacked it.

**Fix.** The list has `_checkpoint` and `_checkpoints`. Directories with unlisted names are still read.

**Test.** `test_metadata_directory_of_a_table_is_skipped`.
