# A71: Slow start of a fork

**Found by** an independent model's test.

**How it showed.** With 1 s per checkpoint read, a restarted fork alternates with its replay and commits nothing.

**Cause.** A store that took longer than `runtime.disk_timeout_ms` to open counted as empty, so the origin seemed lost. Each switch between the fork and its replay opened the stores again.

**Fix.** A disk that is still reading headers says so in its error. While a reachable worker has that error, no leader returns to an earlier run. The disk is still bypassed if another worker has the states.

**Test.** `test_forked_run_resumes_after_a_slow_start`.
