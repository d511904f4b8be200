# M410: An empty or missing log file hides commits that its copy has

**Found by** an independent model's tests, and by a model's review.

**How it showed.** With the last file of a fork's log emptied, `export` exited with 0 and wrote the fork's origin. `train` replayed, and a pinned step of an
abandoned run could not be used. With a file zeroed in part, `export` gave step 300 and `train` resumed after step 266.

**Cause.** A record had three copies beside the log, and each caller had its own rule for them. `commit_copies/` counted only if the file had an intact
record, and after damage only for readers. No listing included the copies. `commits.backup` and `commits.jsonl` filled only gaps before the log's end.

**Fix.** `CommitLog` has one rule for readers and the writer, in every run: a segment is its file, plus each copy that contradicts neither it nor the end of
the previous segment. A start writes the files again from the copies, and the copies from the files, and records from peers get a copy too. A worker serves
its records through `StoreReader`, as the commands do. If the file and its copy are both lost, `export`, `evaluate` and `generate` rebuild the last commit from
`commits.jsonl` and the checkpoints. `fork` still refuses then, because it must continue the log.

`commits.backup` is no longer written. 074dfce0 gave no copy to a segment that it had inherited or fetched, so that file can have a record's only intact copy.
`Store::Open` therefore still imports from it what the log lacks.

**Cost.** A start also reads the copies, without parsing them. A fork's inherited segments get copies, about 200 bytes per step. Each commit writes one file less.

**Wrong guess.** That a copy with more records than its file proves damage. A reader beside a running writer sees that too, so it reads the file again first.
Otherwise `verify` would report a new segment as empty.

**Tests.** `commit_copies_test.cc` and `test_lost_log_files.py`. Half of the simulator's damaged logs now lose their copies too, since no other damage leaves a gap.
