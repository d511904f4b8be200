# A70: Fork with a hung disk

**Found by** an independent model's test.

**How it showed.** A fork freezes a worker whose disk hangs.

**Cause.** `RecordAdoptedRun` and `SwitchToFork` run outside `runtime.disk_timeout_ms`.

**Fix.** A running worker waits `runtime.disk_timeout_ms` for the record. After that it restarts without writing, and its store makes the switch on the disk thread.

This covers hung writes and syncs. The restart still reads the directory, so it blocks if reads hang, and the kernel does not replace a process while one of its threads is in an uninterruptible wait.

**Test.** `test_fork_continues_with_a_hung_disk`.
