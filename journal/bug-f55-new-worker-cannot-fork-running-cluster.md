# F55: A new worker of stage 0 cannot fork a running cluster

**Found by** an independent model's test.

**How it showed.** With an empty directory and `--fork-at 10`, it waited without limit beside a running worker that held all of step 10.

**Cause.** It adopted the parent run only from a peer that was waiting for the same fork.

**Fix.** It adopts the run of a running peer too, and then proceeds as it would with its old directory.

**Test.** `test_new_worker_of_stage_0_forks_a_running_cluster`.
