# M20: One damaged file prevents resuming

**Found by** an independent model's test.

**How it showed.** Every start failed on an unreadable segment, `metadata` or `retention`, a log that was cut before a fork's origin, a damaged digest in `commits.jsonl`, a damaged `run.json`, a damaged tokenizer copy, or two damaged copies of `forks.json`.

**Cause.** An I/O error did not count as damage, and files without a checksum were trusted over those with one.

**Fix.** Three I/O errors in a row are damage, unless nothing in the directory is readable. `train` takes the records before an origin from `parents/`, or replays them. A last digest that shares one 64-bit half with the commit's is a damaged copy, and is written again. `run.json` is written again if `metadata` or `forks.json` confirms the run.

The tokenizer has a second copy with a checksum, and either repairs the other. The single copy of 0.3.0 yields to the headers of shards that the run has used.

Not fixed: [two damaged copies of `forks.json`](bug-m20-both-copies-of-history.md) need an intact one in another directory of the run, and a `format_version` in `run.json` that damage has changed to another number is taken for a newer format.

**Test.** `test_train_resumes_with_an_unreadable_file`, `test_a_fork_resumes_with_a_log_that_is_cut_before_its_origin`, `test_a_run_resumes_with_a_damaged_report`, `test_damaged_tokenizer_copy_is_repaired`.
