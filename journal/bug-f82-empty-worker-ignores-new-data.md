# F82: Empty worker ignores new data

**Found by** an independent model's test.

**How it showed.** An empty stage-0 worker ignores a new `--set data.train` if a fork has the same step and settings.

**Cause.** `HasAdoptedRequestedFork` cannot tell new data from a faulty copy (F60). Release 0.3.0 exited with an error.

**Fix.** A worker that waits for a fork sends its options. A worker that adopts its history, and has exactly the same options, knows that they are new to the cluster, and compares the data. This also covers a stale worker that missed the earlier fork.

Still open: if the peer is running, or its options name other paths, new data and a faulty copy look the same, and the worker resumes the earlier fork. Refusing was rejected, because it would also end joiners whose copy is still in progress.

**Test.** `test_empty_replacement_does_not_ignore_new_data_options`, `test_stale_worker_does_not_ignore_new_data_options`. The open case with a running peer is an expected failure in `test_empty_worker_does_not_ignore_new_data_options_if_its_peer_is_running`.

**In release 0.4.0** ([explicit-forks.md](explicit-forks.md)). New data reaches a run only through `farpipe fork`, which compares digests. A start refuses data that no run has. The tests are now `test_new_data_for_the_step_and_settings_of_a_fork_is_not_ignored`, `test_an_empty_replacement_forks_to_new_data_at_the_step_of_an_earlier_fork`.

**Since 0.4.0** ([the selection of a run](run-selection-at-a-start.md)). A start no longer forks, so new data cannot be a request. An empty or stale worker whose data no run has is refused, with the `fork` command that would set it. The expected failure now passes.

The first version of that still ignored the data of a stale worker, and of an empty one with `--resume-only`: it skipped the comparison in every process that had
restarted itself for a fork. `test_stale_worker_does_not_ignore_new_data_options` showed it. Only a worker that has run with its arguments skips it now.
