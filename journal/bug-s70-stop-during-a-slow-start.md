# S70: Stop during a slow start

**Found by** an independent model's test.

**How it showed.** During a slow start, `stop` prints "Stopped after step 0".

**Cause.** Workers that were opening their stores hosted no stage, so the run counted as stalled and stopped at once. `stop` printed the unknown last commit as step 0.

**Fix.** The stop waits until the worker has opened its store and, if a stage has no replica, until the reachable workers have. That takes at most `disk_timeout_ms`. If the last commit is still unknown, `stop` says so and names no step.

**Test.** `test_stop_during_a_slow_start_names_the_last_commit`, `test_stop_through_a_new_worker_waits_for_the_logs_of_the_others`.
