# M28: A checkpoint is unusable once its record is lost in every log

**Found by** a model's review.

**How it showed.** `evaluate --step 10` refused an intact snapshot after its record was damaged.

**Cause.** Readers accept only states that a commit record names, and the fix of M13 no longer replays a lost record.

**Fix.** A record consists of the previous digest and the losses, which `commits.jsonl` has, and the state digests, which the checkpoints have. Readers combine them, and accept the result if it has the digest in `commits.jsonl`.

`train` also writes such a record back to its log.

Not fixed: on workers, and for a step without checkpoints, the log keeps its gap, so `verify` reports it, and a new worker's `commits.jsonl` ends before it.

**Test.** `test_a_snapshot_is_usable_although_its_record_is_lost_in_every_log`, `test_a_lost_record_is_rebuilt_from_the_checkpoints_of_several_workers`.
