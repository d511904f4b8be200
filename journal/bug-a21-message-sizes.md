# A21: messages exceeded 1 MiB

**Found by** an independent model's test.

**Symptom.** With 240 stages, a joiner crashed the worker that sent it the log. With 3,000 retained snapshots, nothing committed.

**Cause.** A batch of commit records was limited by their number only. An `Inventory` lists every checkpoint with its metrics.

**Fix.** The state digests of a batch take at most half of a frame.

**Still open.** The inventory. Reporting only the newest checkpoints is no fix, because the copy planner repairs and mirrors every
retained snapshot. It needs reports in parts, and a leader whose rounds do not visit every snapshot.

**Tried and reverted.** Long deltas travelled in parts of 256 KiB. With 4,000 snapshots on overloaded cores, the run had still not
finished after 40 s, and sessions timed out. The leader's event loop spent its time on copying, comparing and compressing whole
inventories, mostly their metrics.

**Tests.** `CommitUpdateTest.ABatchOfTheMostStagesFitsAFrame`; `test_thousands_of_snapshots_do_not_stall_a_run` is expected to fail.
