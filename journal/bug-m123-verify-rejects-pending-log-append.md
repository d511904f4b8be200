# M123: `verify` reports a false violation while a worker's log append is pending

**Found by** an independent model's test.

**How it showed.** `verify` on a worker's directory exited 1 with "promise 1: commits.jsonl reports step 11, but the commit logs end at
step 10" (P74), while writes to that worker's `commits/` took 8 s. The run was correct. If the worker exits before the append, the
violation remains until its restart. It needs directories without the worker that made the commit. Release 0.3.0 has it too.

**Cause.** `CommitReporter::ReportNewCommits` writes a line of `commits.jsonl` once the worker learns of a commit, and does not wait for
the append to its own commit log. `CheckReport` in `src/audit/verifier.cc` takes each line after the logs' end for a violation, instead of
missing evidence.

**Fix.** Such a line is a note, unless all workers' directories are given: then some log must have the record. A log that went back is
still a violation, by its worker's `commit` events. Delaying the line until the local append was rejected, because a worker with a failed
log would stop reporting the run.

**Test.** `test_verify_accepts_a_pending_log_append`.
