# A70: Fork with a hung disk

**Found by** an independent model's test.

**How it showed.** A fork freezes a worker whose disk hangs.

**Cause.** `RecordAdoptedRun` and `SwitchToFork` run outside `runtime.disk_timeout_ms`.

**Fix.** A running worker waits `runtime.disk_timeout_ms` for the record. After that it restarts without writing, and its store makes the switch on the disk thread.

**A client's request.** `RunJoiner::StartFork` still wrote on the event loop, which froze a paused worker, or one whose disk began to hang then. It now has the same timeout. After that the worker
keeps running, and answers the client only when the record is durable. An error at the timeout was rejected: the write may still land, and a refused fork must not take effect.

**Hung reads.** The restart reads the directory. So if a read hangs too, the worker stays in its run, answers `status`, and switches at the first hello after the disk has returned.

**Open.** The kernel does not replace a process while one of its threads is in an uninterruptible wait, so the restart itself can block while cached reads succeed. Waiting whenever a thread is in state `D` would also stop
the workers on NFS, whose waits look the same but do not block the restart. A fix needs a switch without `execve`. There is no test: injected faults wait interruptibly, and a real one needs a frozen mount.

**Tests.** `test_fork_continues_with_a_hung_disk` and `test_fork_with_hung_disks.py`.
