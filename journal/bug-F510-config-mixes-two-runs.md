# F510: `fork CONFIG` succeeded, and a start with that CONFIG was refused

**Found by** an independent model's test of the fix of [F501](bug-F501-partly-applied-config.md). After a fork of `data.train` and `data.validation`, CONFIG was edited back to the first `data.train` only.

**Cause.** Each value was either replaced or current, so the fork saw no edit, and ignored the table. A start compares the whole table.

**Fix.** The fork is refused, and names the replaced values, if both the table and its tokens differ from those of every run.

**Limit.** A machine that lacks the files, or the table of an earlier run, cannot tell. It still ignores the value with a note, and so does a fork that has `--set` for the data.

**Test.** `test_config_that_mixes_the_values_of_two_runs_is_refused`.
