# A114: An empty worker joins with any number of retained checkpoints

**Found by** an independent model's test.

**How it showed.** An empty worker with `checkpoint.keep_snapshots = 100000` and `snapshot_every = 1` joined a run whose other worker had the default
count. It was accepted and kept every step. At 2,300 checkpoints the whole run made 7 steps per second, and 90 if the joiner had the same settings
as its peer. Before the fix of A100, such a worker was refused.

**Cause.** `LoadStartupState` (src/worker/startup_state.cc) only makes such a worker wait for a run. Nothing compares its settings with those of its
peers, so the limit of A21 holds for no joiner.

**Fix.** A hello carries its worker's retention. A joiner above the limit adopts a run only from a peer that retains as much, as the peers of a replacement
do (A100). It exits after running peers have refused it for 3 s.

A joiner within the limit could still keep a run from finishing, or leave its snapshots incomplete. [M413](bug-m413-mixed-retention.md) fixes that.

**Test.** `test_empty_worker_is_refused_more_snapshots_than_its_peers_retain`.
