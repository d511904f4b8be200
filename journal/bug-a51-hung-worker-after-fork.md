# A51: after a fork, the run waited 10 minutes for a hung worker

**Found by** an independent model's test.

**Cause.** A fork restarts the process, and its first jobs get [10 more minutes](bug-a2-hung-job.md).

**Fix.** `metadata` names the kind of job that hung, until such a job succeeds. Meanwhile a first job gets only
`runtime.disk_timeout_ms` and the bound from the model's size, after any restart. Cost: a very slow machine that has recovered
may count as hung during its first jobs.

**Test.** `test_fork_does_not_wait_for_a_worker_whose_jobs_hang`.
It failed once at a load average of 210, when a step stalled for 25 s and the hung worker wrote nothing for 24 s. The cause is unknown;
18 further runs at a load of about 90 did not reproduce it.
