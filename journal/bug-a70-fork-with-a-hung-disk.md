# A70: Fork with a hung disk

**Found by** an independent model's test.

**How it showed.** A fork freezes a worker whose disk hangs.

**Cause.** `RecordAdoptedRun` and `SwitchToFork` run outside `runtime.disk_timeout_ms`.

**Fix.** Not attempted.

**Test.** `test_fork_continues_with_a_hung_disk`, which is expected to fail.
