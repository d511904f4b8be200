# T203: The deleted rows of a table are trained on

**Found by** an independent model's test: 500 documents instead of 200.

**Options.** Reading the logs needs checkpoints, deletion vectors and merge-on-read files for each format, or three large Python packages.
The tables are refused instead.

**Fix.** Each input file's ancestors are searched for a format's marker, so a parent directory, a partition and a shell's glob are all
covered. Both the given and the resolved path count, because links lead into tables and download caches consist of links. Iceberg's
marker is a versioned file name, since document collections have `metadata/*.metadata.json` too.

**Limit.** Files that were copied out of a table cannot be recognized, nor can Iceberg data outside the table's directory.

**Tests.** `test_table_formats.py`.

## T216

`_spark_metadata` and Databricks' `_started_ID` and `_committed_ID` were skipped as metadata, but they too say which parts are current. They are refused by name.
