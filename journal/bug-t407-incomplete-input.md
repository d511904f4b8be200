# T407: `prepare` drops, repeats or alters input

**Found by** an independent model's tests.

**How it showed.** A Parquet file whose footer counted no rows vanished, `--skip-bad-lines` counted a damaged xz file as one line,
fields kept their byte order marks, and a directory with a link `latest` was read twice.

**Cause.** The row count came from the footer, whereas readers go by the row groups; a count that was too low lost rows too. Every
unsupported format was a bad line. Only the start of a file lost its mark. The listing followed links without comparing their
targets.

**Fix.** The row groups are added up. A recognized format other than a Git LFS pointer is always an error, as is a file that is
not what its archive extension says; bzip2 is recognized at every level. Each document loses its mark. A file with several names
is read once, and the others are reported as skipped.

**Cost.** Such inputs give another corpus than before. Links no longer repeat a file; `data.train_weights` does that.

**Test.** `test_complete_input.py`.
