# A21: messages exceeded 1 MiB

**Found by** an independent model's test.

**Symptom.** With 240 stages, a joiner crashed the worker that sent it the log. With 3,000 retained snapshots, nothing committed.

**Cause.** A batch of commit records was limited by their number only. An `Inventory` lists every checkpoint with its metrics.

**Fix.** The state digests of a batch take at most half of a frame. A worker refuses settings that retain more than 1,500 checkpoints per
stage, at its first start and at a restart that raises them. Cost: such settings worked until the run had about 3,000.

**Second fix.** Pins, a fork that extends the run, and a directory of an earlier release can exceed that limit. Only a compressed delta must now fit a frame; its message may have 4 MiB.
That alone was the failure described below: each of 4,000 verifications at a start changed the inventory, and the leader decoded them all. An inventory of over 256 checkpoints is now
built at most once per 0.1 ms for each further one, and so is a leader's view of it.

Snapshots on one machine got their copy one per round, about one a second: a run with 4,000 such had not ended after 130 s. A leader of at least 256 states now orders up to 256 at once,
with at most 4 million parameters together. On overloaded cores the workers then ended after about 70 s.

**Third fix.** On slower cores that test still timed out after 180 s, and sessions were lost. A profile showed two causes, both on the event loop. Every disk job was
followed by five scans of all checkpoints (about 30% of its time). And every inventory and leader round copied and compared the metrics of each checkpoint (about 50%). Those run at a
fixed interval, so on a core that is three times slower they leave no time for the copies. `CheckpointTable` now has indexes by step, stage and verification, the search for
expired files follows the inventory's interval, and the copies of a `StateInfo` share their metrics.

| three workers, 4,000 snapshots, under `perf` on a loaded 2.1 GHz Xeon | seconds | user CPU seconds of each worker |
| --- | --- | --- |
| Before | 99 | 69, 42, 15 |
| After | 16 | 7.5, 5.1, 0.8 |
| After, without `perf`, all on 40% of one core | 138, no session lost | 27, 19, 6 |

These are single runs, and the two changes were not timed separately. Leaving the metrics of old checkpoints out of the inventory would also shorten it. That was
rejected because a copy's header is written from the leader's order, and `verify` compares the header with the state.

**Fourth fix.** About 10,000 checkpoints of one stage still exceeded a frame, and so would any other list without a bound: pins, steps, holders. `Router` now sends any packet above
a frame in fragments, which the next hop joins, so no message can fail the frame's invariant. That is what was reverted below; it works now that the third fix has removed the cost.
A base of megabytes was also beyond zstd's window, so each delta was as long as the first: 1.6 MB for 20,000 checkpoints. Above 256 KiB a delta uses long-distance matching, and that one takes under 4 KiB.
[The architecture](../docs/architecture.md#message-sizes) lists every message with its bound.

With 12,000 snapshots on the disks of three workers, two of them failed the invariant at their start. Now the run commits 0.7 steps per second (one run, a tiny model, three loaded cores).
In that run a joiner that became leader used 90% of a core and lost sessions: the interval of its rounds followed its own short inventory. It now follows the longest. No test covers that.

**What remains** is a cost, and belongs to A7. Each inventory and each round of a leader visits every checkpoint, so a step takes at least about 0.1 ms for each.
Mirrors, and copies of states above 2 million parameters, are made one per round. Reporting only the newest checkpoints is no fix, because the copy planner repairs and mirrors every
retained snapshot. It needs a leader whose rounds do not visit settled snapshots. No command limits the pins, and an inventory of about 250,000 checkpoints would exceed the 128 MiB of a joined message.

**Tried and reverted.** Long deltas travelled in parts of 256 KiB. With 4,000 snapshots on overloaded cores, the run had still not
finished after 40 s, and sessions timed out. The leader's event loop spent its time on copying, comparing and compressing whole
inventories, mostly their metrics.

**Tests.** `CommitUpdateTest.ABatchOfTheMostStagesFitsAFrame`; `test_retained_count.py`. `test_thousands_of_snapshots_do_not_stall_a_run`, whose
directories already hold 4,000. `LongPacketTest`.
