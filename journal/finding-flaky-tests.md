# Finding tests that fail by chance

**Problem.** The full CI failed twice on another machine, each time in one of about 2,000 Python tests that had passed here. A rerun until it passes would hide such a cause.

**Method.** The suite ran four times on 32 cores of a 2.1 GHz Xeon, mostly at a load of 100 to 220. Twice more, the end-to-end tests ran with a delay after each successful `wait_until`,
as if the test's process were starved while the workers were not. A pytest plugin wrapped that function, with 0 to 2 s in the first run and 0.7 or 1.5 s in the second.

| found by | test | cause | fix |
| --- | --- | --- | --- |
| The other machine | `test_thousands_of_snapshots_do_not_stall_a_run` | The event loop was saturated ([A21](bug-a21-message-sizes.md)) | In the product |
| Load | `test_other_workers_continue_without_a_paused_one` | A paused worker obeyed a stale order to copy (F310) | In the product. No deterministic test has it |
| Load, by its duration | `test_doubling_the_ratio_keeps_the_loss_within_one_percent` | It took 179 s, with a limit of 180 s per command | The limit for long commands |
| Delays | `test_a_worker_with_a_full_disk_follows_a_fork` | Its fork's origin expired | In the test |
| The second run with delays | `test_wall_clock_skew_and_jumps_affect_nothing` | `launch` failed on the lock of a worker that it had not started (A311) | In the product, with a deterministic test |
| A loaded run under ASan | `test_a_snapshot_is_annealed_with_its_optimizer_state` | OpenSSL's cleanup at exit raced with the archiver's detached thread, whose error state then leaked | In the product: `main` turns that cleanup off. A preloaded library that delays each thread's end showed the same leak before, and none after; it is not in the suite |

Four of the six were bugs of the product. Each kind of run found something that the others had not, so more probably remain.

**Not tried.** Running the builds under `SCHED_IDLE` would calm the end-to-end tests, but they already have a higher priority, and the load is what found F310.
Most of the CI's CPU time is compiling four builds and running clang-tidy, which takes about 22 s per file here, mostly in system headers. Checking several files as one
translation unit would save most of that, but their anonymous namespaces would collide.

## Injected delays (`make stress`)

A third CI run failed in `test_a_stale_paused_minority_does_not_fork_alone`, mostly because of [F402](bugs.md). In the same run, the S3 server of the TSan tests could not bind a port that its script had found free and released (C500). The script now keeps the ports reserved.

`scripts/stress_tests.py` delays a third of the processes, and the test itself. An independent model wrote it, and found the causes of C400 to C405 with it. One run of 655 tests with several processes, in its mode `mixed`, then gave these:

| test | cause | fix |
| --- | --- | --- |
| `test_stop_names_only_the_worker_that_it_missed`, `test_stop_ends_both_sides_of_a_partition` | [S501](bug-S501-stop-misses-a-confirmation.md) | In the product |
| `test_a_stale_paused_minority_does_not_fork_alone` | C400, which was not fixed yet | In the product and the test |
| `test_a_replay_continues_from_the_archive` | It named the worker that downloads a state, but either may | In the test |
| `test_step_names_the_abandoned_pin_after_a_later_fork` | Its fork's origin expired while the test was delayed | In the test. Its second fork must still come before step 350, which 1 of 24 stressed runs missed |
| `test_advice_names_a_suspect_that_died_before_the_third_result` (in other runs) | H500 | In the product |
| `test_a_replica_behind_a_slow_link_loses_its_stage` (in other runs) | A510, a limit that assumed one order of the starts, and A511 | In the product and the test. A511 is open: 1 of 80 runs |
| `test_debian_package_depends_on_the_base_system_only` | That run's copy of the build had no packaging files | None needed |

### Four more

| test | cause | fix |
| --- | --- | --- |
| `test_a_run_survives_the_loss_of_all_disks_twice` | It waited for worker a's restore. In the failed run, four others had restored step 160, and a joined them and fetched the state | In the test: it takes the lowest step that any member restored, and checks that no member computed an earlier one. The other tests of a restore have one worker per stage, or accept any |
| `test_standbys_take_over_and_give_back` | `status` has no `site_losses` while a leader's report is stale, as when that leader answers after the 500 ms of the collection | Omitting a claim without evidence is right, but doing so silently was not: the text now has `Without a site: unknown`, with the stage. The test requires one of the two lines in every reply, and waits for the site's |
| `test_tarball_prepares_and_trains_from_any_directory` | The loader's log listed the library that injects the delays | In the test: that command runs without `LD_PRELOAD`. No other test lists libraries |
| `test_step_names_the_abandoned_pin_after_a_later_fork` | Its pin and its second fork raced with the expiry of snapshots in an endless run | In the test: the first two runs are finite, and are forked while paused. It now asserts the condition that the bound of 350 stood for |
