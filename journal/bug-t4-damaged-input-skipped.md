# T4: Damaged archives and tables are skipped

**Found by** an independent model's test.

**How it showed.** Empty `.gz` and `.parquet` files vanished, Git LFS pointers became documents, and `--skip-bad-lines` hid a damaged magic number.

**Cause.** The format was taken from the content alone.

**Fix.** A file whose name says compressed or Parquet must start like one. An empty JSON Lines file and an LFS pointer are invalid input, and empty text files are counted.

**Test.** `test_file_that_contradicts_its_name_is_refused`.
