# S70: Stop during a slow start

**Found by** an independent model's test.

**How it showed.** During a slow start, `stop` prints "Stopped after step 0".

**Cause.** Probably the worker answers before it has read its log.

**Fix.** Not attempted.

**Test.** `test_stop_during_a_slow_start_names_the_last_commit`, which is expected to fail.
