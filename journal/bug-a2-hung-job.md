# A2: a hung compute job stalled the run

**Found by** an independent model's test.

**Symptom.** With one worker's token read or compute thread blocked, nothing committed, and `status` named no culprit.

**Cause.** Nothing watched compute jobs. The event loop still sent heartbeats, so the leader waited for that replica's tasks,
sums and audits.

**Fix.** A job is hung after `runtime.disk_timeout_ms` plus 20 times the recent peak of its kind. The first job of a kind gets
10 minutes plus a bound from the model's size; that bound alone took the long first jobs of three scenarios for hangs.
Pauses of the whole process do not count. The worker is then replaced as in
[A1](bug-a1-local-error-ends-run.md), which ends all of the leader's waits at once. It stays a replica until its successors
host the stage, so the audit is not waived. It returns when the job does. Cost: a worker that suddenly becomes that slow loses
its state, and fetches it again.

**Tests.** `JobFailureTest.AHungWorkerIsReplacedAndNamedUntilItRecovers`, and `test_run_continues_if_one_worker_cannot_read_tokens`.
