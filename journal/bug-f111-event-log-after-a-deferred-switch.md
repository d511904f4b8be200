# F111: After a fork with a hung disk, the fork's events go to the parent's log

**Found by** an independent model's test.

**How it showed.** A worker's disk was slower than `runtime.disk_timeout_ms` during a rollback, and then recovered. Its directory had no `events.jsonl` while it kept running: the fork's events went to `parents/0/events.jsonl`. `verify` of the `parents/0` directories reported hundreds of false violations of promise 1, and `verify` of the fork lacked that worker's evidence.

**Cause.** With `has_hung_disk` (the fix of A70), the store switches the directory after `NodeRunner`'s `EventLogWriter` has opened the parent's file. The switch moves the open file.

**Fix.** `EventLogWriter` keeps events in its bounded queue until the directory has recorded the fork. This also covers a switch that failed at the start, and that the store repeats. A process that exits before the switch drops its events.

**Test.** `test_fork_with_a_hung_disk_starts_a_new_event_log`.
