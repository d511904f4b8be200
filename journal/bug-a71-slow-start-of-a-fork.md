# A71: Slow start of a fork

**Found by** an independent model's test.

**How it showed.** With 1 s per checkpoint read, a restarted fork alternates with its replay and commits nothing.

**Cause.** Each switch of `RunTracker` opens the stores again.

**Fix.** Not attempted.

**Test.** `test_forked_run_resumes_after_a_slow_start`, which is expected to fail.
