# F528: a new worker with a commit of its own cleared a lost roster

**Found by** an independent model's test of the fix of F507.

**How it showed.** A stale worker had lost `metadata` and `audit_findings`. It met a new worker that had restored from the archive, or had trained alone, and then forked without options.

**Cause.** `WorkerRoster::MergeLossAge` and `ForkQuorum::MayLackWorkers` took a commit for an intact roster.

**Fix.** That guess is gone. A loss is a fact with its worker's name, which all workers store and pass on (`RosterLossTracker`). Only a worker whose roster had that name before it learned of the loss repairs it,
and the repair travels with that roster's entries. The stale worker's first record already shows the loss, so nobody stores its name without it.

| option | why not |
| --- | --- |
| Accept a roster that listed the worker at its own start | After one restart, the new worker's does |
| A worker that meets a lost one becomes lost too | Recent joiners of a healthy cluster infect each other again after each repair |
| A flag in the stale worker's roster entry | It ends if that worker is erased and starts under its old name, while the others keep its stale commits |

**Cost.** If no worker knows the name, because the directory was renamed or was away for over 24 hours, the whole cluster needs `--force` and `--fork-at` for 24 hours: it cannot be told from new workers that have restored.
For 24 hours after a loss, workers also take each other's stored entries. `metadata` has one more list, normally empty, and a start reads that file once more.

**Tests.** `test_new_worker_with_its_own_commits_does_not_replace_a_lost_roster`, three in `RosterRulesTest`, and for the other direction `test_worker_that_loses_its_roster_in_a_running_cluster_prevents_no_fork`.

**A regression of the fix.** The start read `metadata` without a timeout, so a worker with a hung disk never answered (`test_worker_with_a_hung_disk_answers_and_exits`). The read now has `runtime.disk_timeout_ms`.
After that timeout, as after an I/O error, the peers learn of a lost roster only once the store opens.
