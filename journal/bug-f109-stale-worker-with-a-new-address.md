# F109: A stale worker with a new address forks alone

**Found by** an independent model's test.

**How it showed.** A worker missed a live fork, and came back with another IP address and a new `--fork-at`, 5 s before the others. It forked alone and trained a rival run, while the others made their own fork. This is F81 for a worker without `--stage`. For a worker with a guest stage it is F61, which the fix of F50 and F81 has brought back.

**Cause.** `ReadMembership` calls `NodeMetadata::ParseContents`, which drops the roster if `directory_id` differs, and keeps the guest stages. That ID covers the advertised address. `ListRequiredWorkers` takes an empty roster for a run of one worker.

**Fix.** The survey reads the stored roster whatever its `directory_id`. A moved or copied directory therefore waits for the same workers as the original, and `farpipe fork` ends that wait.

Still open: a node that runs at the new address, without a new `--fork-at`, replaces the stored roster with the workers that it meets.

**Test.** `test_stale_worker_with_a_new_address_does_not_fork_alone`.

**In release 0.4.0** ([explicit-forks.md](explicit-forks.md)). No start forks. `farpipe fork` needs more paused workers with checkpoints than absent ones, and a moved directory keeps the names of its known workers. A running side of a partition can still be forked, as before: it cannot be told from a site that has survived the others. The tests are now `test_a_stale_paused_minority_does_not_fork_alone`.

**Since 0.4.0** ([the selection of a run](run-selection-at-a-start.md)). A start no longer forks. A moved or copied directory keeps the names of its roster and drops only their addresses, so the open case is closed too: `fork` sees the absent workers, and refuses a paused minority. The test is `test_stale_worker_with_a_new_address_is_not_forked_alone`.
