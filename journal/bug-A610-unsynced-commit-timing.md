# A610: after a power loss, a minority never took over

**Found by** an independent model's test, with emulated power losses.

**How it showed.** All machines lost power at step 150 of 10,000,000, and the larger site stayed away. The others waited for `forget`.

**Cause.** `commit_timing` was replaced by a rename without a sync, so it was empty. Without it, a worker must assume that the run may have ended.

**Fix.** The file has a fixed size, is overwritten in place, and is synced when it is created. A sync per write was rejected: it is written every second, on the thread of the reports.

**Test.** `test_worker_syncs_its_commit_timing`.
