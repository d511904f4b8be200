# S1: a restart hid a stall

**Found by** an independent model's test.

**Symptom.** After a restart, a run that could not commit never became overdue, and a worker that waited for its data was healthy.

**Cause.** The usual interval needed two commits in the same process, and the phase `starting` had no alert.

**Fix.** A worker keeps the interval and the time of the last commit in `commit_timing`, written at most once a second. Without
that file, a run in which a reachable worker has an error is overdue after 20 s. A worker that has not joined after 10 s
reports `overdue`, unless it is reading its data at its first start. `tokens_per_second` is 0 in all of these cases.

**Tests.** `test_stall_is_reported_after_a_restart` and `test_worker_that_waits_for_its_data_is_not_healthy`.
