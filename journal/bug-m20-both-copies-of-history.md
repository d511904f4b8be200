# M20: Both copies of forks.json are damaged

**Found by** an independent model's test.

**How it showed.** Every start failed until the operator copied the file from another directory.

**Cause.** A start read the history before it could ask anyone for it.

**Fix.** A worker waits for a peer that has its fork. `train` and `launch` take the history from their other directories. `run.json` or `parents/` shows which run the checkpoints belong to. If neither does, a worker moves them to `lost/` and catches up.

**Test.** `test_a_worker_takes_its_damaged_history_from_a_peer`, `test_train_repairs_a_damaged_history`, `test_launch_repairs_damaged_histories`.

**Since 0.4.0.** [One directory per run](run-directories.md) removes the cause. Test: `test_a_fork_resumes_with_every_copy_of_a_record_damaged`.
