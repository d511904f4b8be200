# F280: a migration before the first peer

The test of F215 failed once on a loaded machine: the stale worker had joined its own run, and so migrated, before its peer listened. The migration saw no fork and pinned nothing.
The worker then adopted the rollback, and retention deleted the abandoned final step, which release 0.3.1 would have kept. Starting the two workers in that order fails every time.

The cause is that a run's record did not say which release forked it. Now every fork in a `forks.json` is read with `is_legacy_fork`, the migration writes that into the record, and it travels with the history.
A directory that is about to record such a fork first pins its steps of earlier runs, as its migration would have. `RecordRunHistory` does that for every way in which a fork arrives.
The pins are durable before the record is written, so a crash repeats both.

| other option | why not |
| --- | --- |
| Pin if the directory had an earlier layout at the start, and the worker has had no session | The first fix. A restart, or a session with another stale worker, lost that knowledge |
| A marker in the migrated directory | Nothing says when to remove it: any peer may be stale too. While it exists, a live fork that arrives by a handshake would pin steps that should expire |
| Pin at every adoption after a migration | The same, for good |
| Never expire a run that has a migrated pin | `pin --remove` would no longer free a step |

**Tests.** `test_released_layouts.py` (a restart, and a stale peer), and `MissedForkTest`, with a crash and a full disk at each operation.
