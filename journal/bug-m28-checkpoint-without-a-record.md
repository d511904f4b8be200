# M28: A checkpoint is unusable once its record is lost in every log

**Found by** a model's review.

**How it showed.** `evaluate --step 10` refused an intact snapshot after its record was damaged.

**Cause.** Readers accept only states that a commit record names, and the fix of M13 no longer replays a lost record.

**Fix.** A record consists of the previous digest and the losses, which `commits.jsonl` has, and the state digests, which the checkpoints have. Readers combine them, and accept the result if it has the digest in `commits.jsonl`.

`train` also writes such a record back to its log. It computes a lost record without checkpoints again, from the last intact commit before it, and accepts the result if it has the digest in `commits.jsonl`. Cost: a start spends up to 100 steps on that.

That left workers, and `train` for a step before a fork or far from a checkpoint. `commits.jsonl` lacks only the state digests. Options:

| option | result |
| --- | --- |
| A replay in the cluster | It stalls training for a record that training does not need, and the snapshot before the gap may have expired |
| State digests in `commits.jsonl` | Triples the file, and lines of two releases no longer compare equal |
| The workers' `update` events | They rotate, and each worker has only its own stages |
| `commits.backup`, an unsynced copy beside `commits.jsonl` | Chosen. It is only appended to and needs no change at a fork, because the hash chain selects the records |

Limit: a record that every log and every backup has lost, or that only an earlier release wrote, has just the first two remedies.

**Test.** `test_a_snapshot_is_usable_although_its_record_is_lost_in_every_log`, `test_a_lost_record_is_rebuilt_from_the_checkpoints_of_several_workers`, `test_a_log_is_whole_again_after_a_record_was_lost_in_every_log`, `test_train_computes_lost_records_again`, `test_workers_restore_a_record_that_every_log_has_lost`, `test_a_new_worker_reports_every_step_although_every_log_had_lost_records`, `test_train_restores_records_from_before_its_fork`.
