# M21: Failing log appends raise no alert

**Found by** an independent model's test.

**How it showed.** With errors on `commits/` alone, `status` showed nothing, and one more checkpoint stayed every second.

**Cause.** Each saved checkpoint cleared the log's error, and retention waits for the log.

**Fix.** The log's error stands until an append succeeds, and no checkpoint is written meanwhile. A segment that was cut or removed while in use is written again.

**Test.** `test_failing_log_appends_are_reported_and_add_no_checkpoints`.
