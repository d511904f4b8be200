# F57: `launch` with only stale workers recomputes commits

**Found by** an independent model's test.

**How it showed.** `launch` printed "Starting 2 workers after step 189", and the workers continued from step 31.

**Cause.** `CheckClusterCanResume` checked nothing if every worker had a directory.

**Fix.** If other workers' directories hold a complete commit more than 8 steps beyond the listed workers' newest checkpoint of some stage in the current line, `launch` refuses. For a smaller lag, as when workers are removed after a crash, `ImportLastCommit` copies that commit's checkpoints and log records to the listed workers. If the copy fails, `launch` warns, and they compute the same steps again.

**Test.** `test_launch_with_stale_workers_does_not_recompute_commits`, `test_launch_refuses_workers_of_which_one_stage_is_stale`, `test_launch_resumes_from_a_commit_of_removed_workers`.
