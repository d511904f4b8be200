# T3: One Parquet file hides every `_` path

**Found by** an independent model's test.

**How it showed.** `prepare` read 100 of 500 documents, without a message.

**Cause.** The rule for a table's metadata applied to the whole input tree.

**Fix.** A `_` name is skipped only in or above a table's directory, and only if table writers use that name or if it is a file among nothing but parts. The summary counts what was skipped.

**Test.** `test_table_hides_only_its_own_metadata`.
