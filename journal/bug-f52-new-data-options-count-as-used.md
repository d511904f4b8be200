# F52: New data options count as used

**Found by** an independent model's test.

**How it showed.** After a fork at step 10, a replaced worker of stage 0 took `--fork-at 10 --set data.train=B` as used, and the cluster silently trained on the earlier fork's data.

**Cause.** A regression of F1's fix. Without `fork_arguments.json`, options were compared with the stored forks by their step and settings, but not by their data.

**Fix.** `RequestsOtherData` compares the digest of the data that `--set` names. Paths that a fork or the directory's last start has recorded still count as used, whatever they hold now, and so does data that cannot be opened. Cost: a worker that may host stage 0 opens data at new paths before it listens.

**Test.** `test_replaced_worker_forks_to_new_data`.
