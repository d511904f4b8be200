# M13: Damage to an old record takes the last commit back

**Found by** an independent model's test.

**How it showed.** One flipped bit in each log took the last commit from step 603 to 19, also if each log had lost another record.

**Cause.** A worker's log ended at its first gap, and was never scanned again.

**Fix.** A worker continues at its last intact record. `LogRepairer` fetches the gaps from neighbours in the background, and checks them against the hash chain. A new worker whose peer lacks a record skips it, and has the same gap to fill.

Cost: a record that is lost in every log is no longer computed again. `verify` goes on reporting it, a checkpoint of exactly that step cannot be exported, and a new worker's `commits.jsonl` ends before it. That is M28.

**Test.** `test_workers_resume_at_the_last_commit_and_repair_old_records`, `test_a_new_worker_joins_although_a_record_is_lost_in_every_log`.
