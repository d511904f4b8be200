# A21: messages exceeded 1 MiB

**Found by** an independent model's test.

**Symptom.** With 240 stages, a joiner crashed the worker that sent it the log. With 3,000 retained snapshots, nothing committed.

**Cause.** A batch of commit records was limited by their number only. An `Inventory` lists every checkpoint with its metrics.

**Fix.** The state digests of a batch take at most half of a frame. A worker refuses settings that retain more than 1,500 checkpoints per
stage, at its first start and at a restart that raises them. Cost: such settings worked until the run had about 3,000.

**Still open.** Pins, a fork that extends the run, and a directory of an earlier release can still exceed the limit. Below it, a step's
CPU time grows with the checkpoints: a tiny model on loaded cores went from 16 to 2 steps per second at 1,000. Reporting only the newest checkpoints is no fix, because the copy planner repairs and mirrors every
retained snapshot. It needs reports in parts, and a leader whose rounds do not visit every snapshot.

**Tried and reverted.** Long deltas travelled in parts of 256 KiB. With 4,000 snapshots on overloaded cores, the run had still not
finished after 40 s, and sessions timed out. The leader's event loop spent its time on copying, comparing and compressing whole
inventories, mostly their metrics.

**Tests.** `CommitUpdateTest.ABatchOfTheMostStagesFitsAFrame`; `test_retained_count.py`. `test_thousands_of_snapshots_do_not_stall_a_run`, whose
directories already hold 4,000, is expected to fail.
