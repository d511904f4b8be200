# M15: A finished run does not replay a damaged final step

**Found by** an independent model's test.

**How it showed.** The restarted workers exited 0, and `export` failed.

**Cause.** The marker was trusted without reading the checkpoints.

**Fix.** The marker counts the directory's final checkpoints. A restarted worker verifies them, and a missing one voids all markers. The cost is one read of those files.

**Test.** `test_finished_run_replays_a_damaged_final_step`.
