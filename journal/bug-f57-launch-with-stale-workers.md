# F57: `launch` with only stale workers recomputes commits

**Found by** an independent model's test.

**How it showed.** `launch` printed "Starting 2 workers after step 189", and the workers continued from step 31.

**Cause.** `CheckClusterCanResume` checked nothing if every worker had a directory.

**Fix.** If other workers' directories hold a complete commit more than 8 steps beyond every checkpoint of the listed workers, `launch` refuses. A smaller lag is still computed again, so that workers can be removed after a crash. The check does not compare each stage separately.

**Test.** `test_launch_with_stale_workers_does_not_recompute_commits`.
