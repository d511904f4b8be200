# A1: one worker's read error ended the run

**Found by** an independent model's test.

**Symptom.** EIO on the token file of one of three replicas made every worker exit with status 1.

**Cause.** `JobRunner::RecordFailure` failed the run at any job's second error. It counted the errors of a microbatch across
tasks and epochs, and never forgot one.

**Fix.** The second error in a row of one job is a `JobFailure` in the worker's record. The coordinator omits that worker, puts
the stage on two other machines if it can, and then tells the worker to drop it. The worker tries again after 10 s, doubling
up to 640 s. If no other worker can take the stage, an error of the system is retried every 5 s. Any other error ends that
worker, or the run if a second machine has it in the same step. Cost: an error that no retry mends is reported at least 5 s
later, and a replacement is recruited even with `runtime.rebalance_delay_ms = 0`, as for a suspect.

**Tests.** `JobFailureTest`, and `test_run_continues_if_one_worker_cannot_read_tokens`.
