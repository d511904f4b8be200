# Changes to existing fault tests in release 0.3.0

A fault test's limits, timing, workload and seed may not change to make it pass. A wrong test is replaced with one as strict, which someone else checks.
This file is a model's review. Two reviewing models, which wrote none of the code, read the differences from 0.2.0 (d0a9914) and from
0.1.0 (b6c7bb7): one up to 2976a41, the other from there to d3771ef. Neither ran the planted bugs or the whole suite. Measured figures are the authors', unless a row says otherwise.

**Verdict.** No check of committed digests, exactly-once sums, codec versions or copies is looser than in 0.2.0. Every limit that 0.2.0 relaxed is restored or
replaced with one as strict, except the progress timeout of the random seeds and a part of `link_rate_test.cc`. The first table has these two, and three changes since 0.2.0 that accept more or test less.

## Still looser

The last column is a model's work after 0.3.0. It only adds checks.

| test | before | now | what was closed, and why the rest cannot be |
| --- | --- | --- | --- |
| The progress timeout of the random seeds (`Cluster::RunUntilStalled`, `WorkMeter`) | 0.1.0: 300 s for a commit. 0.2.0: each replayed step could restart them | 300 s, extended only while new jobs have filled 80% of the wait, and all but 300 s of it | Closed: a job in another partition no longer counts, and a job counts on two workers, for its audit, instead of on each (`progress_timeout_test.cc`). The extension itself must stay. In seed 400005123 of 2976a41, the only worker had to compute 10 steps of 34 s, so no correct protocol commits within 300 s. Every stall fails at most 300 s after the last new job |
| `wrong_bits_campaign.cc`, waiting for a commit | A healthy replica had to go on alone after it had disagreed with the faulty one | The same 600 s. A machine is added only if the faulty worker is down, no other can host the stage, the status asks for a replica, and the events show the survivor to be ambiguous (`DisputeRecord`). It must first commit nothing for 30 s, through a restart | Cannot be closed: the old test was [wrong](disputes.md#why-a-lone-suspect-must-stall). A faulty survivor has the same evidence as a healthy one, so a protocol that passes it also commits wrong bits. Only an audit in the disputed stage ends the ambiguity; seed 700000938 committed wrong bits after one in another. `DisputeTest` adds the machine without a restart |
| `link_rate_test.cc` of 0.1.0, deleted with its rate control | Utilization over 0.97 up to 2,000 Mbit/s, over 0.8 with jitter; a queue under 100 ms | `link_utilization_test.cc`, on whole workers: 0.97 up to 2,000 Mbit/s, and 0.88 with jitter, up to 200 ms | Closed: 2,000 Mbit/s is now also tested without a configured rate. The queue's limit cannot be restored there. It tested farpipe's own pacing, which the kernel's congestion control replaced, and the simulator models neither that nor a bottleneck's buffer. No test bounds that queue |
| `wrong_bits_campaign.cc`, `seed_runner.cc` | Three defects; no forks | Also wrong rounding and wrong sums, each of the five in a fifth of the faulty seeds. Every third one has a second campaign with forks | No gap remains. Each old defect runs in 27% of the faulty seeds, second campaigns included, against 33%. `make simulate` runs 2,500 seeds instead of 2,000, and 27% of 2,500 exceeds 33% of 2,000 |
| `HistoryAuditor`, in `verify` and the simulator's checker | The deletion of a state that was not the committed one was a divergence | Not in a fork's logs, for steps up to its origin | Cannot be closed: a fork rightly deletes a state that its parent's audit discarded, and its logs lack that audit, so the old check rejects correct runs. A deleted state was computed, received or saved before, and those events are still divergences in the logs of the run in which they occurred |

## The loosenings of 0.2.0

The first eleven rows cover the [regressions of the solver](solver.md#regressions-test-limits-that-were-relaxed).

| test | in 0.2.0 | now | verdict |
| --- | --- | --- | --- |
| `protocol_agreement_test` | Within 30%, on three spread clusters | `plan`'s step within 15%, on 0.1.0's four and on the random clusters. Over steps 6 to 14 as then, and on the random clusters also 6 to 22. `plan` now runs the same simulator, so this tests its scaling of sizes, not a second model | Restored |
| `join_referrals_test`, sessions at a start | 90 | 80 | Restored |
| `scale_test`, a leader's control bytes per replica | 1,000 | 900 | Restored |
| `fixed_batch_test`, gap after a site's loss | 7 earlier steps | 3 later steps | Restored |
| `scale_test`, a slow site passes work on | From step 6 | From the step of the fault | Restored |
| A site behind a slow link computes nothing | 0.03 bytes/s for small stages | `standby_selector_test`: never at a configured 0.3 bytes/s, for any stage. A rate that must be learned allows 4 of the first 5 steps, and 15 of 1,000 later ones | Restored |
| `test_placement.py`, wire ratios | Within 0.2% | Equal | Restored |
| `rebalancing_test` | Deleted for `pool_test` | 0.1.0's cluster, faults, seed and steps, with both delays. No step over 1.2 times, and later 0.8 times (0.1.0: 0.85), the step after the same fault with home stages only. That run stands for the step before the move, since a replica is now added at once. A lasting bottleneck gets exactly two workers instead of one, which keep their home stage | Replaced, as strict |
| `test_worker_moves_to_a_stage_that_has_lost_its_spare` | Deleted | `test_a_worker_takes_on_a_stage_that_has_lost_its_spare`, with the same cluster and faults. The same worker must keep the stage | Restored |
| `pool_test` | Passed without the pool | A case needs 75% of the limit where home stages reach 55%. Each of the two steps after a fault is within 1.2 steps. The step of the fault keeps 1.35, and `fenmark` 75%; 0.1.0 had neither limit | Stricter |
| `pool_test`, `EverySiteComputes` | Did not check its name; a tuned link window; 40% of the limit | Each site runs a fifth of the tasks or more; the default window; 45% | Stricter |
| `plant_bugs.py` | Two audit bugs were deleted | Both are back, with two more. They get 2,000 seeds with a faulty worker in each, where 0.1.0 had 400 mixed ones | Restored, with more seeds to find them |
| `scale_test`, a slow last stage | 8 steps, two checks fewer | 32 steps and both checks. The baseline for "no step over 1.2 times" is step 2, where 0.1.0 took steps 3 and 4 | Replaced, as strict |
| `scale_scenario.cc` | A tuned link window | The default | Restored |
| `fault_campaign.cc` | Required no progress of workers without a home stage | Requires it whenever they have the memory for the missing stages | Restored |
| `QuantizerTest`, error budgets | Only the codec of 0.1.0 | The same rows and budgets, and nine for the default codecs | Restored |
| `ShardTest.TokensDoNotStayResident` | Deleted | Back with its limit, which now also holds for the heap | Restored |
| `safety_checker.cc` | Excused any divergence in three steps around each result of a faulty worker | Only in steps that were uncommitted when it was killed or switched to a fork, or that no exclusion had followed when the run ended. 0.1.0 never killed it, and skipped the check in the last case | Replaced, as strict |
| `stale_codec_filter.cc` | Changed only a version's last chunk | Changes any chunk, with the same probability per transfer | Restored |
| `Cluster::RunUntilCommit`, the timeout of every scenario | A replay could extend it | Never extended. The review found that `WorkMeter` had made it unbounded in a busy cluster, and had that undone | Restored |
| `recovery_test`, an unreachable stage | All of its hosts restarted | It resumes with one of its two replicas | Restored |
| `recovery_test`, a faulty worker | No guests | Default hosting. Where 0.1.0's run had to fail for lack of a majority, a guest must now decide it; without guests it must still fail | Restored |
| `reduction_tree_test.cc`, slow replicas | Two cases were deleted | `ShardsFollowTheWeights`, `ASiteWithLittleWeightIsNoHub` and `slow_network_test.cc` | Replaced, as strict |

## Other changes: as strict, or stricter

| test | before | now | review |
| --- | --- | --- | --- |
| `wrong_bits_campaign.cc`, `RequireStall` | Any commit within the 30 s failed the seed | The first commit fails it unless a third machine has audited the survivor by then | Accepted in this form, by reading. In seed 900020550, an audit in another stage was in progress, and rightly cleared the survivor. A first version asked only after the 30 s, and was rejected |
| `ScaleTest`, growth of the median heap | Sampled at the commit of step 8, 0.2 to 0.8 s into the final step | Sampled when the first stage has summed half of the final step, which is now step 10 | Changed after it failed. The old sample compared different [phases of a step](control-growth.md#the-heaps-test-and-the-start). The limit is the same, 97 kB, and the heaps are larger at the new point: the reviewer measured 445 and 511 kB, where the old point had 371 and 456. A sample at the end of a step was refused, since the heaps are smallest there |
| `safety_checker.cc`, `CheckCopies` | | 0.2.0's condition | It was loosened after seed 8811865 failed. That was undone, and the protocol fixed |
| `wrong_bits_campaign.cc`, `OutvoteHealthyWorker` | The paused worker resumed while the others ran at full speed | In half of the cases they are 64 times slower for 3 s | One more interleaving. The review had the old one put back |
| `plant_bugs.py`, when a bug counts as found | Any seed fails with it, and none without | The same, but it stops at the first such seed | As strict, after the review had the run without a bug put back |
| `link_utilization_test.cc`, 200 Mbit/s without a configured rate | 0.1.0 had to find that the link is fast; 0.2.0 always used gateways | Through gateways in step 1, and directly in step 2 (`GatewayChoiceTest`) | A change of design. Both routes are asserted, and both must reach 0.97 at three round trips |
| `cluster.cc`, `process.cc`, `fault_campaign.cc`, `seed_runner.cc` | One run and one checker | One checker per run of the history. Every third seed has a second campaign with forks | The same calls without a fork |
| `random_scenario.cc`, `seed_runner.cc`, `wrong_bits_campaign.cc` | Drew `runtime.routing` | That setting is gone. New draws add memory limits, a slow machine and delayed audits | The same ranges and more faults, but every seed now gives another scenario. A seed that failed on 0.2.0 proves nothing by passing |
| The simulator's network, process and machine | In `tests`; no CPU time outside jobs | In `src/simulation`, with optional `ProtocolCosts`, `get_object_bytes` and `site_mbit_per_second` | The defaults are the old behaviour |
| `SeedTest.AWrongStateOfACommittedStep…` | Seed 2321683 showed the case | The seed has shifted. `DisputeTest.AReplicaWithAWrongStateOfACommittedStepReloadsIt` forces the case | Replacement |
| `SeedTest.RandomScenariosAreSafeAndLive` | Two threads | One per CPU | The same seeds and checks; results do not depend on the threads |
| `CommitRuleTest`, a total that was merged differently | Another `gradient_norm` | Another `total_digest`; another norm alone now excludes the worker | Stricter |
| `gradient_sum_test.cc`, a total that was added wrongly | The update refused it | So do the merge, the update from a copy, and each shard | Stricter |
| `gradient_sum_test.cc`, lossless blocks | Block 0 had 251 rows | A second tensor keeps that size | The same rows |
| `link_queue_test.cc`, throughput | Reported after two bursts of 1 s | Only after 3 s in a row; ten bursts must report nothing | A change of design, with the same values |
| `test_a_divergence_gives_the_command_that_recovers` | The losses of the run before the bad fork | The commits and digests of `train`, forked with half the rate | Stricter |
| `test_forks_a_running_cluster_and_a_paused_worker_follows` | No worker receives any state of the fork's step | None receives its own stage's | The origin is now mirrored, which takes such a copy |
| `test_continues_from_the_whole_state_with_other_settings` | The fork to AdamW inherited the rate 0.02 | It sets that rate | The same fork and assertions |
| `reduction_tree_test.cc`, three cases | One tree | The broadcast tree has the same members, weights and inner nodes. Every shard's tree must partition the step | As strict, after the review had a slow standby put back |
| `solver_test`, guests | Exactly 12 replicas; worker 1 is the guest | At most 10, with the same limit of 1.2; worker 3, one of three equal ones | As strict |
| `solver_test`, stragglers | 85% with standing spares | 85% with the replicas that the slowdown adds | Weaker alone. `pool_test`'s limits cover the step of the fault |
| `pool_test`, a guest is dropped | Worker w2 hosts 2 stages, then 1 | At least 9 replicas, then exactly 8 | Stricter at the end |
| `planner_test` | The formula's prediction | The same limits on the simulated step. One worker's sum of tasks is exact for the formula, and within 1% for the simulation at a steady speed. With `plan`'s varying speed, a further check allows 3% | As strict |
| `test_placement.py`, `planned_routes` | Ran without moves | The same file must still run | The mode is gone |
| `test_page_renders_given_states` | The first of five alerts, and "3 more" | Every line | Stricter |
| Refused NumPy files and JSON lines | Big-endian, Fortran order, an unpaired surrogate | These are read and compared; other files are refused | Their reference readers accept them |
| Helpers and fixtures of many tests, among them `large_state_test.cc`, `loss_estimate_test.cc`, `retention_test.cc` and `simulate_main.cc` | | Moved, renamed, or given a parameter whose default is the old value | No change of meaning |

The new `slow_host_test.cc` uses unscaled payloads, after a draft with the usual scale had missed its 300 s. So it shows that the slow worker takes the stage, but not how soon with states of real size.

## Wider int8 tolerances

These are not fault tests. They follow the stochastic rounding and the pair-limited factors of [int8 attention](int8-attention.md), which
add noise. `test_pytorch_reference.py` is the test of the requirement that gradients equal an independent reference. No bf16 limit changed.

| int8 error | 0.2.0 | now |
| --- | --- | --- |
| A gradient against PyTorch | 3% | 4%, and 8% for a key bias |
| A stage's gradients against fp64 | 7.5% | 9%, and 18% for a key bias |
| A stage's output and loss against fp64 | 2.5% and 0.3% | 3% and 0.9% |
| The head's input gradient | 3% | 4% |
| Attention's output, value gradient, and query and key gradients, besides the scores' error | 0.8%, 0.8%, 2% | 1.2%, 1.6%, 3.6% |
| A product | 1.3% | 1.5% |
| An imported checkpoint's loss against transformers | 0.2% | 0.5% |

## After 0.3.0

| test | old check | new check | independent check |
| --- | --- | --- | --- |
| `SafetyChecker::ReadDurableLog` | A log ends at its first damaged record, which asserted M13 | A log may lack only a record that the injector damaged: in that log, or in another before this one had the step (seed 1838, where a new worker copies the only log). Every record is still compared with the trainer's | A model's review: accepted. Damage is determined with the product's reader, and no gap has to be repaired |
| `plant_bugs.py`, the missing sync of the log | Removes `Sync` from the append | The same, for the new text of that function | A model's review: accepted |
| `test_revert_returns_to_an_earlier_fork_of_the_same_step`, fourth command | Both workers exit 0 and ignore the command's `--set`, which asserted F15 | Each exits 1 and names `--revert`. The number of runs and the setting in effect are checked as before | A model's review: accepted |
| `test_workers_refuse_and_print_the_fork_command` | The fork appears before stage 1's worker starts, which asserted F4 | That worker starts before the wait. The worker without options must still follow, and the exit statuses and digests are checked as before | A model's review: accepted |
| `SafetyChecker::SetStopStep` | The checker knew only the configured checkpoint steps | `StopRequestTest`, which is new, tells it the step from which a stop saves every step. No other test calls it | A model's review: accepted |
| `plant_bugs.py`, an exit before the final step is mirrored | Removes the test of `is_final_step_mirrored` | That flag is gone: the planted worker finishes as soon as the final step is committed | A model's review: accepted, but the planted bug is coarser |
| `RandomMirrorTest`, changed while it was being written | Seed 4 failed because a commit of 30 ms ago was in one log only | In mid-run, a commit also counts if a running worker has agreed on the step before it. Its states must still be on the other disks, and the final step needs the log | A model's review: accepted with a limit: it does not check that the commit is logged later |
| `HistoryAuditor::AddCommit`, which the simulator also runs | Each commit event follows the previous step | An event marked `after a gap` may skip forward. `SafetyChecker::ReadDurableLog` still decides which records a log may lack | A model's review: accepted for the simulator. In `verify`, only the scan of the log now reports a gap |
| `CommitRuleTest`, "a state and the commit against one" | One author and the commit record exclude a dissenter, which asserted H5 | That excludes nobody and makes both suspects; two authors and the record exclude the dissenter | A model's review: accepted |
| `check_round_trips` | A Mistral's export without a window has the checkpoint's 512 positions, which asserted T15 | It has as many as the window. The other checkpoints' checks are unchanged | A model's review: accepted |
| `test_exported_tokenizers_give_the_ids_of_training` | Documents lack the start token that a `tokenizer.json` adds, which asserted T12 | One such tokenizer has the old check with `--start-token ""`. With the other, every document and the export have the start token | A model's review: accepted |
| `check_exports`, `test_pretrained_model_keeps_its_loss_and_its_tokenizer` | The export loads with the checkpoint's tokenizer class, which replaces the rules that training used (T6) | It equals the checkpoint as the class that keeps those rules loads it, in the same fields | A model's review: accepted for the class; it asked to keep comparing the IDs with `AutoTokenizer`'s |
| `check_exports`, the new model | `tokenizer.json` is unchanged, so it adds a start token that the data lacks (T8) | It is unchanged, except that it has no post-processor | A model's review: accepted |
| `RandomMirrorTest`, at the end of a run | Every retained step survives the release of any site | The same, except for the steps that the worker's last line names as not mirrored, if each missing stage has a holder that the test had killed, isolated or given a disk fault, and had not repaired 10 s before the final commit. An independent check rejected the first version, which lacked that condition. The seeds rose from 20 to 30. In seed 28 a snapshot's only disk has failed; the line did not name it, which is fixed | A model's review: rejected. It excuses a step if one holder failed instead of all, counts full and repaired disks, and can exempt the final step |
| `MirrorTest.ASlowDiskMirrorsPinsWhileTheRunAdvances` | Passed without the fix of M17 | `test_slow_disks_mirror_pins_while_the_run_advances`, on real processes | A model's review: accepted |
| `delta_coding_test` | Its sample message fills `validation_routes` | It fills `audits`, which has the former type of that field. The assertions are the same | A model's review: accepted |
| `test_fork_without_a_step_never_rolls_back`, `test_fork_during_a_stop_changes_nothing` (both new) | Each failed once because its set-up raced: the stage still had a holder, or the stop had nothing to save | The set-ups establish those conditions without a race. The assertions are unchanged | A model's review: accepted, as strict. Both pass with the fixes and fail with 0.3.0, which accepts the dry runs of both forks. The second set-up stays at computed step 19 and commit 15. The first now asks a restarted worker, so it no longer covers one that saw the holders leave |
| `test_export_has_the_chat_template_of_its_step` (new; T50), against the finder's version | Without the undo, the run starts on chats, and the fork to another template must succeed. The expected failure may pass | Both cases start on plain text, and must fail. `test_fork_between_chat_templates_is_refused` has the start on chats | A model's review: accepted, as strict about the exported template, which is still compared in all three cases. One expectation is reversed: the fork between chats with different templates must now be refused, so users cannot make it. T50 stays open for the other two |
| `test_workers_commit_while_their_launcher_is_suspended` (new) | Failed outside its mark when A14 blocked the run without the phase `stalled` | That wait is inside the mark. The timeout and the assertion are unchanged | A model's review: superseded, because the mark is gone |
| `RandomMirrorTest`, at the end of a run | The rejected exemption above | A named step is exempt only if it precedes the final step, and every holder of every missing stage is killed, cut off from the reporter or has a failing disk at the time of the check. Full and repaired disks do not count. Same seeds and schedules | A model's review: accepted. A holder counts as unavailable even if its fault began just before the check |
| `test_fork_of_release_030_resumes_after_a_second_upgrade` | Skipped without a binary of 0.3.0 | Restores the stale backup that 0.3.0 leaves, so that it always runs, also without `run.json` | A model's review: accepted. It no longer resumes a fork that 0.3.0 itself wrote |
| The tests of A5, A14 (launcher), A51 and A60 | Expected failures | The same assertions must pass. A14's test also resumes the launcher and checks its commits | A model's review: accepted, stricter |
| `train_reference_fork` in `test_forks.py` | The reference trainer kept 100,000 snapshots, so it refused to start with under 28 GiB of free disk space, and the test timed out | It keeps 1,000 snapshots at multiples of the fork's step, and its exit fails the test at once. The cluster and the assertions are unchanged | A model's review: accepted, as strict |
| `test_stop_ends_both_sides_of_a_partition` | Timed out once. Delaying two workers' start until the partition gives the same timeout: nobody knows them (S13) | Paused stages hold the run until all nine workers have joined, with fixed stages. The partition and the assertions are unchanged | A model's review: accepted. The workload is narrower: no rebalancing, and no worker starts during the partition |
| `LossEstimateTest.RunsThatWereMeasuredAboveTheLimitHaveANoticeWithTheFigure` | A standard model of width 512 with 16,384 tokens per step has an estimate of 3 to 6%, which asserted L2 | Width 128 with the same tokens per axis has that estimate, and the old case has a notice with `compact_axes = false` | A model's review: accepted with a limit. The earlier case now needs a notice, but no longer one of 3 to 6% |
| `test_default_compression_loses_at_most_three_percent` | A notice excused a gap above 3% | The gap must be at most 3% | A model's review: accepted, stricter |
| `test_reports_each_step_once_and_a_summary`, `test_summary_reports_the_ratio_and_the_link_limit_from_bytes_sent` (L5) | The expected ratio omits validation messages | It counts their tokens and bytes. The tolerances and the lower bound are the same | A model's review: accepted, as strict |
| `test_adamw_trains_a_plain_llama_at_the_default_ratio`, `test_changing_the_ratio_keeps_the_loss_within_one_percent` (L5) | The reported ratio, which omitted validation, has a lower bound | The same quantity is computed from the summary's bytes. The ratio with validation is an expected failure in another test | A model's review: accepted, as strict |
| `SafetyChecker`, `ListComponents` | One worker is faulty | `IsFaulty` covers all workers of the faulty machine, by a prefix of their names | A model's review: as strict while no healthy worker has that prefix |
| `test_doubling_the_ratio_keeps_the_loss_within_one_percent` | Its first `train` counted as hung after 180 s. The test took 179 s on overloaded cores, and 44 s otherwise | After 720 s. It runs with no fault, and the assertion is unchanged | A model's review: as strict about the loss, which is all that it asserts. Only the detection of a hang in its first run is looser |
| `test_a_worker_with_a_full_disk_follows_a_fork` | It forked an endless run at step 10, which retention deletes about 20 steps later. With a delay of up to 2 s after each wait, `fork` refused that step | The run keeps all snapshots. The fault and the assertions are unchanged | A model's review: as strict. The workers, the fault and the origin are the same, and step 10 had to be retained before too |
| `test_ratios_follow_the_loss_budget`, and `run_trainer` in `test_availability.py` | `plan` (83 CPU seconds before the last fixes, 91 after) and a `train` of 4,000 steps counted as hung after 180 s, which failed on loaded cores | After 720 s. Neither command runs with a fault, and the assertions and the cluster's timeouts are unchanged | A model's review: accepted. It also applies to the reference trainer of the test with the most validation microbatches |
| Barriers in `test_availability.py`, `test_forks.py` and `test_status_page.py` (S13) | `status` lists N workers | It lists N workers, all reachable, since it now also lists those that have not joined | A model's review: as strict |
| `test_stop_ends_both_sides_of_a_partition`, its wait for the partition | The output directory's `status` names the cut. It timed out once, because that answer comes from the side that is ahead | A worker of the majority names it. The faults and assertions are the same | A model's review: as strict for `stop` |
| `test_export_from_running_workers_equals_export_from_their_disks` (A21) | `keep_snapshots = 10000`, which is now refused | 1,000, with the same assertions | A model's review: as strict |
| The finder's test of A90, an expected failure | Step 20 commits without a new worker | The faulty worker exits, and a new one commits the digests of `train` | A model's review: stricter in safety, **looser in progress**. The first version still fails, as it would after the death of an only replica |
| The finder's test of A91, an expected failure | With guests off, the run continues with the digests of `train` | The same digests. Two replicas are added once the audit has begun or wrong steps have committed | A model's review: the same in safety, **looser in progress**. The first version stops at the sixth disagreement (P31). With guests, the run continues by itself |
| `read_json_lines` in the end-to-end harness | Tests for the file, and then reads it, which raced with a fork's switch | Catches `FileNotFoundError` | A model's review: accepted, no assertion is weaker |
| `history_checker.py`, "P92 abandoned_model" | Rejects every read of an abandoned step, although the manual allows `--step` to name a pinned one | Allows it if the record has that pin | A model's review rejected a first version, which trusted the program's own note. A second review accepted the next, and showed that an earlier run's pin excused a later run's model. That is closed, without a further review. It does not check that the pin was never removed, or that the new line lacks the step |
| The finder's test of F110, an expected failure | Gives up 6 s after the survey, so that the failure is short | Waits for the fork with the harness's timeout. The bug was a wait without limit | A model's review proposed the same change; the deadline had held in 12 runs on loaded cores |

## Release 0.4.0

### The sampled backward pass

| test | old check | new check | independent review |
| --- | --- | --- | --- |
| `LossEstimateTest.GrowsWithTheRatioOfEachBoundary` | An uncompressed run has an estimate of 0 | The same with `training.backward = "exact"`. The default now samples, which `IncludesSamplingWhereItWasMeasured` expects to cost more than 0 | A model's review: as strict |

### Takeover and standbys

| test | old check | new check | independent review |
| --- | --- | --- | --- |
| `RecoveryTest.StopNamesOnlyWorkersThatWereLostRecently` | Held a stall of 11 minutes with the default settings | The same with `rebalance_delay_ms = 0`, because the survivors now finish the run | A model's review: as strict for a stall, which now needs that setting; the assertions and times are unchanged |
| `RecoveryTest.AnUnreachableStageStallsTheRunIsNamedAndResumes` | Held a stall of 60 s with the default settings | The same with `rebalance_delay_ms = 0`. `SiteLossTest` covers the default | A model's review: as strict for a stall, which now needs that setting; the assertions and times are unchanged |
| `test_worker_with_a_wrong_secret_or_of_another_run_is_refused` | Held a stall with the default settings while the stranger tried to join | The same with `rebalance_delay_ms = 0`, because the survivors now finish the run first | A model's review: as strict for a stall, which now needs that setting; the assertions and times are unchanged |
| `test_commit_interval_saves_few_steps_and_changes_no_digest` | The exact set of saved steps, while a stage's only replica is killed | The same with `rebalance_delay_ms = 0`. With the default, those steps and at most three more per worker, which `TakeoverTimer` saves; that case was added as the review proposed | A model's review: as strict with that setting. With the default it is looser by the three documented steps |
| `test_links_lead_to_documentation_files_and_their_headings` | A link may lead to a file directly in `journal/` | Also to one in `journal/patches/`, which is installed too | A model's review: accepts more links, rightly: the package installs all of `journal/` |
| `SiteLossCampaign::CanContinue` | Every group with the memory and the data must commit | A lone machine, or a minority that may lack auditors, need not (H220). `AMachineThatIsCutOffAloneTakesOverNothing` requires that it does not | A model's review: looser than this new campaign's first version, because that progress was unsafe. It exempts more than the product needs: any minority with one memory limit, and every lone machine, also that of a cluster of two. The earlier campaigns' `RequiresProgress` is unchanged |
| `SiteLossCampaign::IsolateFaultyMachine` | Excused the faulty worker's wrong states only after the last commit | `FinishAudit` excuses them, also in a replay. In seed 143 its healthy partner replayed step 1 from its wrong inputs; the audit found that, and nothing was committed. Every commit is still compared with the trainer's | A model's review: looser than this new campaign's first version: divergent events are excused in every step that the faulty worker computed, committed or not. That is `FinishAudit`'s existing rule, and a wrong commit still fails |
| `SafetyChecker::CheckCopies`, second site | Every worker with the stage's state in memory is a replica | Only one that hosts the stage. A standby is new, and no commit waits for it | A model's review: as strict for every worker that hosts the stage; for any other, `GetHostingTime` would have thrown. A replica that has withdrawn is exempt too, and the checker does not ask whether it was right to withdraw; only `WithdrawalTest` does |
| `SafetyChecker::OnDiskChanged` | The copies of the next scheduled checkpoint step | Those of the log's last step, if that is earlier, and takeovers are on or a worker has drained. The first step after a takeover commits ahead of its interval | A model's review: the log's last step still needs two disks and the second site, so no commit is less durable. Looser in that a commit outside the schedule is accepted whenever takeovers are on, even if none has happened, or after a drain |
| `TheLargeJobResumesWithinTenStepsJustAfterACommit`, new in this release | The 1.3B job's task times and sizes | A twentieth of them, with the same limit of 10 steps and unscaled timeouts | A model's review: the limit is as strict, but the workload is a scaled model, with a shorter disk job and about a fifth less computation per byte |

### Forks of `train` and `launch`

| test | old check | new check | independent review |
| --- | --- | --- | --- |
| Every test that started `train` or `launch` with `--fork-at` | The start forks, and the same command resumes | `farpipe fork`, and then a start. The assertions on digests and losses are the same. A rollback names the abandoned settings, and an undone one pins its step | A model's review: as strict in digests and losses. Looser by design: a rollback can be undone only while its abandoned steps are retained or pinned |
| `test_return_to_earlier_data_options_is_not_ignored`, `test_dropping_the_data_option_of_a_fork_does_not_roll_back`, `test_train_resumes_without_the_data_option_of_its_fork`, `test_dropping_one_of_two_data_options_does_not_roll_back`, `test_moved_data_does_not_repeat_an_earlier_fork`, `test_moved_validation_data_does_not_repeat_a_fork_with_inherited_data`, `test_new_fork_options_are_not_taken_for_an_earlier_live_fork`, `test_rollback_with_a_local_validation_path_is_not_ignored`, `test_revert_returns_to_an_earlier_fork_of_the_same_step`, `test_new_worker_with_incomplete_data_does_not_roll_back`, `test_joiner_with_incomplete_data_after_a_live_fork_does_not_roll_back` | One combination of leftover options each does not fork, or is not ignored | `test_no_sequence_of_starts_changes_a_history`: under random files and options, each start has the predicted status, and no history or commit changes. Workers have the same invariant in the simulator | A model's review: the invariant tests do not vary `data.validation`, give no incomplete data, and never return to an earlier fork. Three tests now do (last table). **Looser:** a start that omits one of a fork's two data settings used to resume, and is now refused |
| `test_data_path_in_the_file_does_not_repeat_an_earlier_fork` (F121), `test_rollback_with_the_fork_data_in_the_file_is_not_ignored` (F126, an expected failure) | Opposite answers to one command | `test_a_leftover_option_and_a_rollback_are_different_commands` checks both, by digests | A model's review: as strict |
| `test_replaced_worker_forks_to_new_data`, `test_empty_replacement_does_not_ignore_new_data_options`, `test_new_worker_of_stage_0_forks_a_running_cluster` | An empty worker's start forks | `test_an_empty_replacement_forks_to_new_data_at_the_step_of_an_earlier_fork`, with paused workers | A model's review: as strict |
| `test_stale_worker_without_a_stage_does_not_fork_alone`, `test_worker_that_missed_a_rollback_forks_to_new_data`, `test_fork_at_forks_a_run_with_a_guest_stage` | The survey at a start | The same schedules with paused workers, in `test_successive_forks.py`. They also check each refusal | A model's review: two timeouts had grown from 30 s to 180 s, and are restored. Now as strict |
| `test_workers_fork_with_or_without_the_option`, `test_a_returning_worker_may_have_the_forks_configuration`, `test_workers_keep_a_live_fork_and_refuse_an_option_that_would_revert_it` | Workers fork at a start, with the digests of `train` | `test_paused_workers_fork_with_the_digests_of_train`, `test_workers_keep_a_live_fork_although_an_option_has_the_earlier_value` | A model's review: as strict |
| `test_undone_fork_to_adamw_keeps_an_explicit_precision`, `test_undone_fork_to_adamw_restores_the_precision` | The precision is restored silently | The rollback is refused until it names the precision, and then has the same results | A model's review: as strict |
| `test_completes_an_interrupted_switch`, `test_fork_refuses_an_existing_parent_directory_and_deletes_nothing`, `test_fork_of_release_030_resumes_after_a_second_upgrade`, `test_pin_in_a_parent_directory_survives_its_removal` | States of the moved directories, which no longer exist | `test_a_crash_before_any_record_leaves_one_history` kills `fork` before each record. Released directories have their own tests of the migration | A model's review: as strict, with `test_a_fork_of_release_030_resumes_after_a_second_upgrade` restored on a released directory |
| `test_launch_refuses_a_backup_of_an_earlier_fork_over_its_directory`, `test_backup_with_two_abandoned_segments_does_not_yield_the_abandoned_line` | A refusal is enough | The directory must yield the later fork's digests | A model's review: stricter for new directories. The refusal of mixed released ones had lost its tests, which `test_released_mixtures.py` restores |
| `test_the_same_command_continues_with_the_current_arithmetic`, `test_workers_refuse_and_print_the_fork_command` | The start forks an int8 run of 0.2.0 | The start changes nothing, and the command that it prints gives the same commits | A model's review: as strict |
| `test_a_divergence_is_reported_without_advice_if_a_file_is_damaged` | The error names the damaged file | The error has the advice, and its command recovers the run | A model's review: as strict |
| `test_extends_shortens_and_returns_to_the_parent` | The original command is refused after the forks | It is accepted with a note, and changes no commit | A model's review: as strict for the new rule. It now pins the step that it returns to |

### Starts of workers

| test | old check | new check | independent review |
| --- | --- | --- | --- |
| `test_worker_start.py`, `test_fork_survey.py` (now `test_stale_workers.py`), `test_forks_of_changed_machines.py`, `test_replacement_after_extension.py` | Forked by starting with `--fork-at`; every `--join` address from the first start | `farpipe fork` on paused workers or the directory. Until the first commit, `--join` has only started workers. The assertions on fork steps and commits are unchanged | A model's review: as strict |
| `test_leftover_fork_options_do_not_fork_again`, now `test_the_settings_of_an_earlier_fork_do_not_fork_again`; `test_train_refuses_used_fork_options_after_an_edit`, now `test_train_refuses_an_edit_until_it_is_forked` | Leftover `--fork-at` makes no fork | The option is an error. The leftover `--set` makes no fork. `test_no_sequence_of_starts_changes_the_history` and `RandomStartsTest` check that for any arguments | A model's review: as strict |
| `test_a_worker_that_missed_a_fork_learns_it_before_it_forks`, `test_empty_worker_does_not_confirm_a_stale_history`, `test_stale_worker_with_a_new_address_does_not_fork_alone`, `test_fork_command_ends_the_wait_for_a_retired_worker`, `test_advice_of_a_waiting_fork_keeps_the_settings_of_the_file` | The starting worker waits for the absent ones, and `fork` ends the wait | `fork` on the paused workers fails and changes nothing, and `--force` forks. The resulting histories are checked as before | A model's review: one refusal accepted any nonzero status, and now needs 1. As strict |
| `test_stale_worker_does_not_ignore_new_data_options`, `test_a_later_stage_lets_stage_0_compare_the_data_of_a_fork` (now `test_only_stage_0_compares_the_data_of_a_start`) | New data in a start makes a fork | The start is refused, and the history is unchanged | A model's review: as strict |
| `test_empty_worker_does_not_ignore_new_data_options_if_its_peer_is_running` | Expected failure (F82): an exit or a fork | An exit with status 1, and no fork | A model's review: stricter |
| `test_rollback_to_the_step_of_an_earlier_fork_is_not_ignored`, `test_options_of_a_replaced_live_fork_are_not_ignored` | The start forks or exits | `fork` forks at that step, or fails without a fork | A model's review: as strict: a refusal passed before, too |
| `test_fork_with_a_hung_disk_starts_a_new_event_log` | `verify` of each `parents/0` | `verify` of each whole directory, which audits every run's events, and of each `runs/0-*` | A model's review: the first port had lost the parent's events, which `verify` no longer read. Both are fixed. As strict |
| `test_run_finishes_with_a_damaged_abandoned_pin`, `test_retirement_check_covers_snapshots_and_abandoned_pins`, `test_terminated_worker_refuses_another_run_and_rejoins_its_own` | Named `pinned/0` and `identity.json` | Name the run's directory, `--run 0` and `record.json`. The second rollback gives the learning rate that it keeps | A model's review: the third test had left the record's backup intact, and now damages both. As strict |
| `test_a_fork_asks_running_workers_that_it_does_not_join` | A start with `--fork-at` through one address | `fork` through that worker | A model's review: as strict |
| `test_workers_without_a_stage_refuse_the_data_of_another_tokenizer` | A start with `--fork-at` and a live fork are refused | A fork of a paused worker and a live fork are refused | A model's review: as strict |

### Records of data and tokenizers

| test | old check | new check | independent review |
| --- | --- | --- | --- |
| `test_errors_name_what_is_available` | `generate` on `state/` of `train` lacks the tokenizer | It now finds the one beside `state/`, so the test uses a copy of `state/` elsewhere. Same assertion | A model's review: as strict |
| `test_template_outlasts_every_machine` | Exit status 0 | The test kills the only holders of the first snapshots, for which the status is now 5. It accepts both, and requires the last line to name both sites. Same exports | A model's review: the test is new in this release, so no released check is looser |
| `test_damaged_tokenizer_copy_is_repaired` | Damages `tokenizer/record`, or removes it to imitate 0.3.0 | Damages the object in `inputs/`, or removes `inputs/`. Same assertions | A model's review: as strict |
| `test_fork_adopts_an_added_token_of_the_recorded_settings`, `test_run_never_takes_another_tokenizer`, `test_evaluate_refuses_replaced_validation_data`, `test_record_that_starts_after_a_fork_loses_no_chat_template`, `test_workers_without_a_stage_refuse_the_data_of_another_tokenizer` | Remove `tokenizer/`, its `record` or `data_sources/` to imitate an earlier release or a missing record | Remove `inputs/` too. Same assertions | A model's review: as strict |

### Pins and retention

| test | old check | new check | independent review |
| --- | --- | --- | --- |
| `test_every_worker_logs_the_commit_of_a_stop` | Skipped by default and expected to fail; delays and a sleep made the race, and it returned early if the fork won | Always runs. Barriers hold the fork's check and one append, the fork must be refused, and the log must reach the stop's step. `runtime.disk_timeout_ms` is raised so that the held append does not count as a hung disk | A model's review: stricter. The delayed worker has moved from stage 1 to stage 0 |
| `test_a_worker_pins_a_step_that_only_others_store` | The output of the change has "no checkpoint here, pinned" | The directory's listing has that line; the change prints all stages and no warning | A model's review: as strict |
| `test_snapshot_that_expired_before_a_rollback_is_refused` | Forked by starting with `--fork-at` | Forks paused workers; the same assertion | A model's review: as strict |
| `test_undoing_a_short_rollback_pins_nothing` | Undid a finished rollback | Pins the step during that rollback, and removes the pin before undoing it; the same assertion | A model's review: it removed all pins, which would have hidden a wrong one, and now removes only its own. As strict |
| `Cluster::PinStep` of the simulator | Wrote the pin's file, and the node reloaded it | Follows a `PinQuery`: the node gets the pin, and a disk job stores it. The states that exist after that job must never be deleted | A model's review: as strict: it checks from the moment at which a worker confirms |

### Durability

| test | old check | new check | independent review |
| --- | --- | --- | --- |
| `VerifierTest.AnUnusedGradientOfAWorkerThatEndedIsANote`, now `AnUnusedGradientIsANoteUnlessTheLogsImplicateTheUsedOne` | An unused result of a worker that continues is a violation | It is a note, as `test_verify_accepts_an_unused_gradient_of_a_worker_that_continues` requires (H14). **This is weaker:** the two tests contradicted each other. New: it is a violation if a second worker has the unused result | A model's review: **looser,** as H14 requires. If the used result is the wrong one, and only one other worker contradicts it, `verify` now exits with 0. The simulator keeps the strict rule |
| `test_damaged_files.py`, `test_old_commit_records.py` | `damage_record` | `lose_record` also removes `commits.backup`, so that the same paths run. The assertions are unchanged | A model's review: as strict. Six other tests had kept the copies (last table) |
| `test_verify_accepts_a_pending_log_append` | Waited for 3 more lines, or 4 s | Waits for the 3 lines | A model's review: stricter |
| `test_finished_workers_report_and_then_mirror_a_new_pin`, `test_marker_of_release_030_names_no_site`, `test_emptied_site_does_not_accept_a_finished_marker_after_a_restart` | A worker whose last line warns against releasing a site exits with 0 | It exits with 5 (M203). The checks of that line are unchanged | A model's review: as strict |
| The simulator's `SafetyChecker`, and `RandomMirrorTest` | Any disk with the state is a copy. A named step is exempt | Only a disk whose log is near that step is one (M202). The exemption also needs status 5 | A model's review: stricter |
| `StoreTest.CutsTheLogAtDamageAndContinuesIt`, `DamagedLogTest`, `lose_record` | The log has no copy | They remove `commit_copies/` first (M206). The assertions are unchanged | A model's review: as strict |
| `StoreFaultTest`, `StoreTest.ALongLogIsReadAndAppendedOneSegmentAtATime` | Exact counts of files and paths | The same counts without the copies. An append touches exactly 3 paths of those | A model's review: as strict for the log. `StoreFaultTest` does not count leftover copies |

### Imports, exports and plans

| test | old check | new check | independent review |
| --- | --- | --- | --- |
| `test_parquet_directory_is_read_without_its_metadata` | A `_delta_log` directory is skipped | `_temporary` is skipped instead. `test_table_is_refused_under_every_name` requires the refusal of a Delta table (T203) | A model's review: as strict |
| `test_settings_follow_the_checkpoint` | After training without the start token, `tokenizer_config.json` keeps its bytes | It has the same values, and `add_bos_token = false`, without which llama.cpp adds that token (T205) | A model's review: as strict in values; the file's formatting is no longer compared |
| `test_settings_that_discard_trained_tensors_are_refused`, case `export/model.safetensors` | Weights without `codec_states.safetensors` are refused, since their projectors would be discarded | They are used: `test_unchanged_export_keeps_its_loss` requires the loss within 0.5%, and `test_changed_projector_is_used_without_codec_states` the same subspace | A model's review: as strict |

### Compression

| test | old check | new check | independent review |
| --- | --- | --- | --- |
| `test_standard_model_meets_its_ratio_with_validation_messages` | The ratio is at least 6.2, and is expected to miss 8 | It is at least 8 | A model's review: stricter |
| `test_fork_keeps_the_rank_if_the_given_bits_meet_the_ratio` | A fork to `bits = 6` lowers the rank | `test_fork_is_refused_until_it_names_the_lower_rank`: that fork is refused, and lowers the rank once it names it | A model's review: as strict |
| `test_doubling_the_ratio_keeps_the_loss_within_one_percent` | The fork lowers rank 64 to 56 without naming it, on Python's standard library; either outcome passes | It names rank 56, on a generated corpus. The limit is the same, and the expected failure is strict | A model's review: another workload, with the same limit. The test still shows the bug |
| `QuantizerTest`, the `transform` rows | The error budgets of the default code | The same budgets with `unit_slope = false`, as stored runs have it. Three new rows have it on: it raises the squared error by design | A model's review: as strict for stored runs and subspaces. **Looser** for a new standard model: 0.22 for 0.2 at 1 bit, 0.063 for 0.055 at 2 bits, and no row at 4 bits |

### Per-run directories

Tests that only have new paths, or `farpipe fork` in place of `--fork-at`, are not listed.

| test | old check | new check | independent review |
| --- | --- | --- | --- |
| `test_backup_of_an_earlier_fork_is_refused_unchanged`, `test_a_backup_over_a_forked_worker_ends_only_that_worker`, `test_train_refuses_a_backup_over_its_fork`, `test_backup_of_an_abandoned_fork_is_refused_without_its_parents`, `test_backup_updated_after_a_rollback_does_not_yield_the_abandoned_line` | A mixed directory is refused unchanged | It yields the newest run's digests. Refusal is required of conflicting records, of a missing one, and of a mixed directory of 0.3.1 | A model's review: stricter for new directories. Three kinds of mixed released directories had lost their tests, which `test_released_mixtures.py` restores |
| `test_a_fork_resumes_with_both_records_of_its_history_damaged` | An expected failure | `test_a_fork_resumes_with_every_copy_of_a_record_damaged` requires the same commits and records | A model's review: stricter |
| `test_a_newer_format_is_refused_unchanged`, `StoreTest.RefusesANewerFormatWithTheDiskUnchanged` | Version 2 of `metadata` and of `forks.json` | Version 3 of `metadata`. `RunDirectoryTest` has that of a record | A model's review: as strict |
| `test_fork_is_refused_if_parents_is_on_another_mount` | The refusal | Removed: a fork moves no file | A model's review: no gap, since the operation is gone |
| `test_interrupted_rollback_does_not_depend_on_parents`, `test_an_interrupted_undo_of_a_rollback_keeps_the_pins` | Kills during a switch, and removes `parents/` | Kills at four writes of the fork and of its first start. The pins' digests are checked as before, and the first also compares the commits and the curve | A model's review: the second test accepted leftover abandoned steps, and again requires none. As strict |
| The removal of `parents/` in `test_fork_history.py` and `test_released_rollbacks.py` | The run needs nothing in it | Dropped: `runs/` must not be removed, and retention frees the space | A model's review: no gap. That no abandoned step remains after an undone rollback is checked again |
| `test_a_quarantined_checkpoint_does_not_displace_an_intact_copy` | A deleted file returns from `parents/` | There is no second link. The intact copy survives two more forks | A model's review: no gap, since the second link is gone |
| `test_verify_reads_abandoned_pins` | Damages the last record of `pinned/0`, and expects its file's name | Damages the pinned step's record in run 0's log, and expects its directory's name | A model's review: it requires the file's name again. **Looser:** in an abandoned run's log, `verify` reports only damage that costs a pinned step's record |
| `test_pin_refuses_changes_below_a_linked_parents_directory`, `..._in_the_store_of_an_earlier_run` | `parents/0`, `pinned/0` and links | One test, with a run's directory and links | A model's review: as strict |
| `StoreTest.FreeSpaceExcludesCheckpointsThatAParentLinks`, `...ThatAForkWillLink` | Linked checkpoints free no space | There are no links. Abandoned checkpoints do not count as free | A model's review: as strict |
| `ForkTest.ASwitchCompletesAlthoughBothRecordsOfTheEarlierForksAreDamaged` | The store's files go to `lost/` | The record is repaired, and nothing goes to `lost/` | A model's review: stricter |
| The simulator's disk check | Skipped during a switch | Never skipped while the records are intact | A model's review: stricter |

### CI and load scripts

| test | old check | new check | independent review |
| --- | --- | --- | --- |
| `test_run_cannot_outpace_the_fault_schedule_of_a_starved_launcher` | The launcher is suspended for 2 s | Until the worker blocks on its report or exits. The assertions are the same | A model's review: as strict |
| `wait_until`, `LaunchedRun.wait_for_step` | A wait ends at its timeout | It also fails, with the log, once a process has crashed, a required one has exited or none is left | A model's review: stricter |
| `history_load.py` | Restarts stopped workers with `--fork-at`, removes `parents/`, exports `parents/N`, and damages `forks.json` and `identity.json` | Forks them with `--paused`, copies an old backup over a directory, exports with `--run`, and damages `record.json` and `inputs/`. Starts repeat earlier forks' options, and pins also go by address | A model's review: as strict. A seed now gives another schedule than in 0.3.1 |
| `history_checker.py` | Every worker ends with status 0. A crash during a switch is not checked | Status 5 too, if the last line names only steps whose last copy a disk fault destroyed. Every crash is checked. The phase `paused` is valid only during a paused fork | A model's review: as strict: status 5 is accepted only where 0 would hide a destroyed step. A refused fork of paused workers now also counts as a disturbance |
| `history_reference.py` | A fork has the settings of all earlier requests | Those of its origin and its own request, and without `--fork-at` those of a fork that has no commit. It is queried every 800 steps, since seed 7005 outlasted its retention | A model's review: as strict |
| The tests of A114 and L7 | Accept either outcome | Must fail while the bug is open | A model's review: stricter |
| `SafetyChecker::RecordLogDamage` | Lists the damaged records with a reader's `CommitLog`, which since M206 fills them from `commit_copies/`. Seeds 135, 916, 1041, 1134, 1471, 1501, 1709, 1749 and 2029 then failed on the gap that their own fault had made | Reads the segments as a writer does, so it excuses the damaged records, as in 0.3.1 | A model's review: as strict as f7e285b: a writer ignores the copy of a damaged segment, so only records that a fault destroyed may be missing. All nine seeds are checker errors: each trace fails at the injected gap, and a newer binary passes them. Not a regression, but a limit: `Recover` does not repair a damaged segment from its copy, so in seeds 916 and 1041 an empty peer inherits the gap, as 0.3.1 allowed |
| `make test-tsan` | Runs the simulator's scenarios and the planner's agreement tests, which have one thread | Runs only `seed_test.cc` of them, which has several. `make test` and `make test-asan` run the same tests as before | A model's review: fewer tests, but no gap: the omitted ones start no second thread |

### Token files and tokenizers

| test | old check | new check | independent review |
| --- | --- | --- | --- |
| `test_metadata_directory_of_a_table_is_skipped` | Its control skips `_spark_metadata` | It skips `_temporary`. `test_table_is_refused_under_every_name` expects the refusal of `_spark_metadata` | A model's review: as strict |
| `test_stale_record_of_release_031_is_replaced` | The export from a stale record succeeds with a warning | It fails, and has the right template with `--tokenizer` | A model's review: stricter; the test is new in this release |
| `test_a_fork_does_not_take_added_files_of_a_setting_that_it_omits` | The fork is refused | It succeeds, and its start ignores exactly the omitted setting's file | A model's review: as strict; the test is new in this release |
| `test_table_is_refused_under_every_name` | Delta Lake, Iceberg, Hudi and Paimon markers | Also one of Spark streaming and two of Databricks | A model's review: stricter |
| `test_commands_on_a_copy_do_not_reach_the_original` | Copies a running worker's directory without its checkpoints and temporary files | Also without the log's `*.copy` files, which each commit replaces. Same assertions | A model's review: as strict |
| The archive of `test_stale_record_of_release_031_is_replaced` | Among the released runs, so `test_released_runs.py` took it for one | The same bytes in `fixtures/tokenizers/` | A model's review: as strict; every archive of a released run is still tested |

### The leading space of trained tokenizers (T205)

| test | old check | new check | independent review |
| --- | --- | --- | --- |
| `test_trained_tokenizer_tells_llama_cpp_what_precedes_a_prompt` | `add_prefix_space` is false for a newly trained tokenizer | It is false for a tokenizer without the space, as earlier releases trained, and true for a new one | A model's review: as strict; both kinds of tokenizer are checked |
| `test_export_names_the_llama_cpp_option_if_the_converter_ignores_the_key` | The option is named for a newly trained tokenizer | The same assertions for a tokenizer without the space. A new test expects no option for a new one | A model's review: as strict |

### Draining and slow replicas

| test | old check | new check | independent review |
| --- | --- | --- | --- |
| `test_restarted_site_does_not_confirm_the_copy_of_an_absent_site` | An expected failure on the start of the last line (M212) | The whole line | A model's review: stricter |
| `history_checker.py`, `UNMIRRORED_END_PATTERN` | Status 5 with "is in each of the sites" and the lost steps | Also the past tense, which the same exits of restarted workers now print | A model's review: as strict; the status and the named steps are checked as before |
| `retire_worker` of `test_mirroring.py`; `test_killed_trainer_reports_only_steps_that_a_checkpoint_covers` | `SIGTERM`, which ended the process at once | `SIGKILL`, which still does. The assertions are unchanged | A model's review: as strict; the fault is the same abrupt end |
| `SpeedLimiterTest.ResumesAfterAPauseThatItsThreadDidNotSee` | A pause and its end before the limiter's thread wakes | Removed with `SetRunningFraction`: the launcher now sends both signals itself. The end-to-end tests of `pause` remain | A model's review: justified. The limiter no longer pauses, and `LocalWorker` ends it before it sends either signal |
| The tests of A5 and A14 (a slow worker) | Expected failures | The same assertions must pass | A model's review: stricter. The test of A5 passes because its steps now commit unaudited; see the weaker promises below |
| `test_a_replica_behind_a_slow_link_loses_its_stage` | Expected failure: `c` hosts no stage in the first status after step 6. On loaded cores `c` had not even opened its store by then | Waits until `c` hosts no stage and is a standby. Also checks the others' stages, a later mirror on `c`, and the commits | A model's review: stricter than an expected failure, but looser than its assertion: the withdrawal may take until the test's timeout, not 6 steps. `WithdrawalTest` bounds the step time afterwards |
| `history_load.py`, the fault `terminate` | Waits up to 15 s for the exit before it goes on | Waits for the grace period as well | A model's review: justified, since the worker now drains. The wait asserted nothing, and the fault `kill` still ends a worker abruptly |

### Forks of paused workers (F213)

| test | old check | new check | independent review |
| --- | --- | --- | --- |
| `test_restored_worker_does_not_complete_the_majority_of_a_second_fork`, `test_a_stale_paused_minority_does_not_fork_alone` | Two of three paused workers fork with `--fork-at` | That is refused and names the third; the same fork then succeeds with `--force`. The expected failure is a plain assertion | A model's review: stricter |
| `test_empty_worker_that_met_a_stale_worker_follows_the_next_fork`, `test_paused_workers_fork_a_run_with_a_guest_stage`, `test_a_fork_of_copied_directories_does_not_reach_the_original`, `test_both_sides_report_a_rival_fork` | A paused fork without worker b | The same with `--force`; no assertion changed | A model's review: the assertions are as strict. They no longer show that a majority forks without `--force`, which was the bug |

### The memory budget

| test | old check | new check | independent review |
| --- | --- | --- | --- |
| `MemoryCheckTest`, four tests | The worst case covers activations, threads and messages; a warning below it; a refusal below one step's need | A refusal below the limit that a worker can hold, with figures. `test_memory_budget.py` measures the peaks of real workers at that limit | A model's review: stricter: a limit that is measured on workers replaces an estimate and a warning |
| `test_a_fork_is_refused_if_its_stages_no_longer_fit` | `--memory-mib=16`, which a worker now refuses | The minimum of one stage of the fork, plus 2 MiB. The same assertions | A model's review: as strict |
| The simulator's `Process` and `Processor` | Jobs complete in a random order; one thread handles all payloads | Job priorities where a scenario asks for them; network threads from 8 compute threads | A model's review: no earlier test or seed has either, so their costs are unchanged |

### Found by the review

A model that wrote none of the changes above read every difference of an existing test from 0.3.1 (f7e285b). It ran the tests that it restored,
but neither the whole suite nor the planted bugs. These changes had no row.

| test | old check | new check | independent review |
| --- | --- | --- | --- |
| `test_fork_counts_a_worker_that_switches_through_a_peer`, unchanged | A write error of `b1/fork*` makes that worker fail the request | No file has that name, so nothing failed | Restored: the rule names the record, and the test requires that it is absent |
| `test_fork_during_a_stop_changes_nothing`, unchanged | No `forks*` file exists | Always true | Restored: `runs/` has one entry |
| `test_launch_resumes_from_a_commit_of_removed_workers` | Removes the `finished` markers | Its pattern matched no file | Restored |
| `test_a_fork_prefers_a_pinned_step_to_that_of_a_later_abandoned_run` | An unpinned run has the same steps | Retention had deleted them, so there was no choice | Restored: the last rollback is not started, and the test requires those steps |
| `test_a_fork_without_changes_has_the_losses_of_the_unbroken_run` | `verify` of the parent, and its checkpoints after the fork has finished | The parent's checkpoints before the fork starts | A model's review: the lost `verify` is restored. **Looser,** by design: a finished fork deletes abandoned checkpoints |
| `test_a_lost_record_is_rebuilt_from_the_checkpoints_of_several_workers`, `test_train_resumes_with_an_unreadable_file`, `test_a_fork_resumes_with_a_log_that_is_cut_before_its_origin`, `test_export_refuses_a_step_older_than_the_commit_log`, and the two of `test_stored_data.py` | Recovery from a damaged or missing log | The log's new copies could repair it first | Restored: they remove the copies, as does the test of removed workers |
| `test_train_restores_records_from_before_its_fork`, new in this release | The fork takes `training.steps` from the file | It names the same value | A model's review: as strict |
| The tests of incomplete data, of moved or omitted validation data, and of `--revert` to an earlier fork | See the second row of "Forks of `train` and `launch`" | No invariant test had these cases | Restored as `test_joiner_with_incomplete_data_does_not_roll_back`, `test_moved_or_omitted_validation_data_does_not_repeat_a_fork` and `test_workers_return_to_an_earlier_fork_of_the_same_step` |
| `verify`, a `commits.jsonl` that is ahead of the logs or describes an earlier run | A violation | A note. A step that no log has is still a violation if all workers are given | A model's review: **looser,** as M123 and the new layout require |
| `test_fork_at_a_pin_after_a_repeated_fork_loads_the_pin` | Pins a fixed step, which could expire first | Pins the newest snapshot, and retries if that has expired | A model's review: as strict about the fork. Only the set-up retries, and `test_pin_command.py` checks refusals |
| `test_readers_see_a_rollback_that_is_only_pending`, now `..._only_recorded`; the three tests of a switch in `test_run_switch.py` | Copy or delay the files of a switch | Copy or delay the record and the reports | A model's review: as strict |
| `test_empty_worker_that_met_a_stale_worker_counts_in_the_survey`, now `..._follows_the_next_fork` | One worker forks | All three have the fork | A model's review: stricter |
| `test_an_abandoned_pin_keeps_a_record_that_is_unreadable_during_the_switch` | The read error lasts for the start that forks | For the first start after the fork | A model's review: as strict |
| `test_an_extension_keeps_what_earlier_forks_changed`, `test_a_dry_run_changes_nothing`, `test_a_dry_run_refuses_what_the_command_refuses`, `test_refuses_a_fork_and_changes_nothing` | The messages of a start with `--fork-at` | Those of `fork`; the same unchanged files | A model's review: as strict |
| `plant_bugs.py`, "an exit before the final step is mirrored" | Sets the outcome | Returns it | A model's review: the same bug. Every pattern matches its source once |

### Review of the restored tests

A second model, which wrote neither the changes nor the restorations, compared the restorations of fc756d6 with release 0.3.1, and ran them. They pass.

| test | old check | new check | independent review |
| --- | --- | --- | --- |
| `test_a_fork_prefers_a_pinned_step_to_that_of_a_later_abandoned_run` | The error has "cannot fork at step 10" | Status 1, and any error with "step 10" | A model's review: that was looser, so it requires the old text again. Now stricter |
| `test_workers_return_to_an_earlier_fork_of_the_same_step` | Also that the return is refused without `--revert`, and is not repeated | Only the forced return, and its commits | A model's review: stricter in digests. `test_fork_command.py` has the refusal without `--force` |
| `test_moved_or_omitted_validation_data_does_not_repeat_a_fork` | Moved data with the options of a fork that a later one has followed. `train` resumes without one of two data options | Moved data after the second fork, and the worker must commit. Without that option, a worker exits or joins | A model's review: as strict about the history. **Looser,** as the first table says: the second start may be refused |
| `test_joiner_with_incomplete_data_does_not_roll_back` | The joiner exits, waits or commits, and no fork is added | It exits with 1 before it joins, and the history is equal | A model's review: stricter |
| `test_released_mixtures.py`, `test_a_fork_of_release_030_resumes_after_a_second_upgrade` | The refusal's text, or a successful start | Also the status and unchanged files, or the commits | A model's review: stricter |
| The other tests that fc756d6 changes | See the previous table and the rows that say "restored" | The fault has its target again, and the two timeouts of 30 s also cover the fork | A model's review: as strict |

### Folded bases

| test | old check | new check | independent review |
| --- | --- | --- | --- |
| `test_side_that_has_taken_over_forks_only_once_the_others_are_forgotten` | The refusal has "taken over the stages of a0, b0" | It has "a0, b0 may be only cut off", as the message now covers F228 too | A model's review: as strict |
| `test_worker_that_contradicts_the_commit_log_does_not_commit_alone` | Waits for "s1b and the commit log", which appears only if the digest of the auditor s0b sorts first; it timed out in 2 of 7 runs | Accepts either order of the authors. The assertions on commits and digests are unchanged | A model's review: as strict; it waits for the same event |
| `CompressionDefaultsTest.OnlyLargeStepsSampleTheProjectorsRows` | The interval is 8 from 131,072 tokens per step | It is the new default of 16 at a width of 512, and still 8 at 256 | A model's review: as strict; it follows the default, and adds two cases |
| `test_loss_and_every_gradient` | Every int8 gradient is within 4% of PyTorch's, a key bias's within 8% | The same for the earlier variants. In the four new folded ones, gains and biases are within 6% | A model's review: looser for the path that is now the default from width 512. It has a second int8 product, and the largest error is [5.3%](folded-bases.md#accuracy). Matrices and bf16 keep their limits |

### Review of takeovers, drains, the memory budget and the faster kernels

A model that wrote none of these changes read every difference from 074dfce of an existing test, of the simulator and of `docs/guarantees.md`. It built and ran nothing.

No numeric bound of an earlier fault or cost test has moved. Existing seeds draw the same runs, workers, links and settings, and their campaigns make the same
calls of the generator. Drains and memory pressure are further campaigns on new clusters. A campaign shares its generator with the simulated network and jobs, so, as after any
change of the protocol, a seed's later faults can differ. Tests that still send `SIGTERM` now exercise a drain.

These promises are weaker:

| promise | before | now | why |
| --- | --- | --- | --- |
| A second site lags by at most 9 steps | Commits waited for it | Once its replicas have withdrawn, it lags by a snapshot interval and a transfer, or without a bound on a slow link | One slow link held up the whole run (A6) |
| A stage with two reachable machines is audited | Commits waited for an auditor in a crash loop | If no other machine has the memory, that auditor counts as down, and the steps commit unaudited | The run stalled without limit (A5). The steps are recorded like those of any lone replica |
| A cut-off group that lacks a stage commits nothing | It stalled | It may take the stage over. One machine of two does so without audits, so if it is faulty, the two histories can conflict | The loss of a site must not stall the run (A201). A minority needs audits (H220) |
| A worker that missed the end waits | It computed nothing | Two such machines take the other stages over and repeat their steps | They cannot tell the end from the loss of a site |
| Only the steps of the commit interval are saved | Always | Up to three more after a stage's last replica is lost | A takeover commits at once |
| A majority of paused workers can fork | With `--fork-at` | Only with all known workers, or `--force` | A restored backup could complete a second majority (F213) |
| A running side forks from its last commit | Without `--fork-at` | A side that has taken over, is stalled or is a minority needs `--fork-at`, unless the absent workers are forgotten | The others may have later commits (F222, F228) |
| Any first unaudited step is named | No exception was stated | Not for steps that an earlier release committed | Those releases kept no record (H211); the limit is not new |

### Restored audits and checks

[audits-and-takeovers.md](audits-and-takeovers.md) has the reasons, and what is left of the first five weaker promises of the review above.

| test | old check | new check | independent review |
| --- | --- | --- | --- |
| `AnAuditDoesNotWaitForAnIrreplaceableReplicaThatKeepsRestarting` | In 0.3.1, an expected failure: commits wait. Since then, 6 unaudited commits | `TheOnlyPossibleAuditorStaysInACrashLoop`: the replica keeps its stage, commits stay within the lead over a joiner, and they resume after the loop. `AnAuditWaitsForAnIrreplaceableReplicaThatKeepsRestarting` has the scenario and the bound of 0.3.1 | A model's review: the first test alone was looser, so the second was added |
| `SafetyChecker::OnDiskChanged` | Any commit outside the schedule, with takeovers on or after any drain | Only with a cause: the step was saved during a drain, or is within four steps of a takeover that a worker announced, or was saved after all stages had computed it and a fault followed. Its copies are checked as before | A model's review: stricter. It still accepts more than 0.3.1, which had no early commit |
| `SafetyChecker::CheckCopies` | Does not ask why a replica has withdrawn | At each commit, a worker without its home stage needs a failed job, three earlier processes and an uptime of two minutes at most, or takeovers and a second site. The link's rate is not checked; `AReplicaWithASlowCpuStays` covers that | A model's review: stricter; it only adds a check |
| `SiteLossCampaign::CanContinue` | Exempts every minority with a memory limit | At most half of the machines must continue whenever some assignment puts every stage on two. **Looser:** exactly half that cannot be audited, and a minority whose processes all started after the loss, must now wait | A model's review: stricter for minorities that can be audited, and **looser** as the row says. Those groups stalled in 0.3.1 too |
| `SiteLossCampaign::IsolateFaultyMachine` | Isolates less than half of the machines | Also half. In seed 143 an audit discards the work of the healthy partner, which the campaign destroys before it can repeat that; those findings of `verify` are excused for that worker and those steps. Every commit is still compared with the trainer's | A model's review: the exception first covered smaller groups too, which was looser. Now it is stricter, as only the new case has it. What it excuses is H271 |
| `test_commit_interval_saves_few_steps_and_changes_no_digest` | Any three further steps per worker | Still at most three, and only among the four from a step that a worker announced for the loss of stage 1 | A model's review: stricter |
| `test_a_replica_behind_a_slow_link_loses_its_stage` | Waits for the withdrawal | The replica must also have applied at most 6 steps by then, the count of 0.3.1's assertion | A model's review: stricter. 0.3.1's expected failure counted the run's commits, which may be 9 ahead of the replica's updates |
| `test_a_stale_paused_minority_does_not_fork_alone` | Kills `a` once `c` has a commit | Also waits until `a` has stored `c`, which takes up to 0.5 s. In 1 of 4 probes that killed it 1 or 20 steps after the start of `c`, it had not, and the refusal named only `b`. The assertions are unchanged | A model's review: as strict. The wait is for the assertion's precondition; without it the fork was refused too |
| `test_loss_and_every_gradient` | 6% for every folded gain and bias in int8 | 4%, but for two named gradients of one step each, at 5.1% and 4.1% ([why](folded-bases.md#accuracy)) | A model's review: stricter |

### Segmented updates

| test | before | now | why |
| --- | --- | --- | --- |
| `simulate --site-loss-costs fenmark-1300m`, which asserts nothing | A minimal model whose sums have one segment | One whose sums have several. `TheLargeJobResumesWithinTenStepsJustAfterACommit` had followed it, and is unchanged again after a review: stored runs have one segment | The real job's sums have segments now, and its standbys apply them instead of collecting them. A model's review: as strict, now that both workloads have the bound |

### Files in buckets

| test | old check | new check | independent review |
| --- | --- | --- | --- |
| `test_settings_refuse_a_url`, now `test_settings_refuse_every_url_but_that_of_a_bucket` | The three data settings refuse `s3://bucket/key`, and write nothing | They use that form now (`test_s3_data.py`). They and `checkpoint.archive` refuse `gs://`, `s3:/` and `S3://`, and write nothing | A model's review: as strict, with more settings and schemes |
| `test_every_option_and_positional_argument_refuses_a_url` | Every argument refuses `s3://bucket/key` | The same, but for the five that use it now (`test_archive_sources.py`), which must refuse `gs://bucket/key` | A model's review: as strict |
| `has_substring` of `disk_faults.c` | The rule `a/checkpoints/` also matched every other worker's directory once the run's ID ended in `a`, which failed `test_checkpoints_are_used_after_disk_errors_at_the_start[read_only]` | A match may not begin inside a run's ID and go on beyond it. Each rule still applies to the worker that it names | A model's review: as strict. Only matches that begin inside an ID and end beyond it are dropped |
| `test_new_workers_of_stage_0_do_not_download_the_corpus` (new in this release) | One of two machines must take stage 0 over, which half of the machines may not do alone. It passed only if that worker was a guest of stage 0 already | A third machine makes the survivors a majority. The faults and assertions are the same | A model's review: as strict. The old test contradicted the takeover rule, and the third machine may not download the corpus either |

### Reserves

| test | old check | new check | independent review |
| --- | --- | --- | --- |
| `ExemptionChecker::CheckWithdrawal` | A worker without its home stage needs a failed job, a crash loop, or takeovers and a second site | Or takeovers and a stage that has had more workers than `max_small_stage_replicas`, and than 2. `reserve_test.cc` checks that reserves earn no unaudited step | A model's review: this check is newer than 0.3.1, and the exception is what reserves need. `reserve_test.cc` did not find H270 |
| `SmallReserveTest.TheLastReplicaCommitsNoStepThatAReserveHasNotAudited`, now `LastReplicaTest` | One stage, whose commits waited for a reserve's copy, so it passed with H270 | Workers of a second stage store the copies, and the reserves are paused for 0.4 or 3 s | A model's review: stricter; the assertion is the same, and it covers as many steps |

### Large clusters and many checkpoints

| test | before | now | why |
| --- | --- | --- | --- |
| `test_thousands_of_snapshots_do_not_stall_a_run`, `test_empty_worker_is_refused_more_snapshots_than_its_peers_retain` | Expected to fail | Must pass, with the same assertions | A21, A114. A model's review: stricter. A lighter workload of the first was undone |
| The oversized delta in `delta_coding_test.cc` | 1 MiB and a byte | 4 MiB and a byte | That is the new limit of a delta's message. A bundle's is unchanged. A model's review: as strict; it is one byte above the limit, as before |
| `SlowNetworkTest` | Read the flooded records | Decodes them first | They travel encoded. A model's review: as strict |
| `benchmarks/many_workers.py` | `launch`, with delayed links and a partition that ends; compared the launcher's commits with `train`'s | Workers in namespaces, with links that have no delay and a partition that lasts; compares each worker's digests | `launch` skips the search for a stored run. A model's review: no test runs it. It checks more digests, but no longer delays links or ends its partition |

### Shared stages

| test | old check | new check | independent review |
| --- | --- | --- | --- |
| `PoolTest.BalancedStagesGetNoGuestsAndRepeatLittleWork` | Stages 0 to 6 had a speed of 2.5 each, and stage 7 had 4 | Stage 7 has 2.5 too, so the stages are balanced across the sites as well. With 4, west now shares stage 5. The limits are the same | A model's review: as strict for balanced stages. The old workload keeps its bound of 7% repeated work in `ASiteWithSpareSpeedAddsFewGuestsAndRepeatsLittleWork`, as that review asked, with the 27 replicas that it now has. That bound is **looser** than the earlier 24 |
| `test_each_stage_gets_two_machines_where_they_exist`, one site of four | The input's workers had no home stage | All have stage 0, which `plan` cannot keep. The unassigned input now simulates over 2% faster and has two machines per stage, so `plan` kept it, and the search went untested. The assertions are the same | A model's review: as strict for the search. No case has workers without a stage in one site any more |

### The archive

| test | old check | new check | independent review |
| --- | --- | --- | --- |
| `ArchiveTest.AnotherHolderCompletesAnUploadThatFailedAtAnyPoint` (new in this release) | Only an exception counted as the writer's failure, after which another holder took over | So does `deletion_error`, because a failed deletion no longer ends a round. The assertions are the same | A model's review: as strict. Without it the loop would end at the first failed deletion, and skip the later points |
| `test_empty_workers_resume` (new in this release) | All workers start at once. On a loaded machine three finished the 15 steps before the fourth had restored, which then waited for them, as the manual says | The same assertions. The final step's save is blocked, under a longer disk timeout, until all workers have joined | A model's review: as strict. It adds a wait, and removes no assertion |

## Review of the last changes before release 0.4.0

A model that wrote none of these changes read every change to an existing test from e30f40eb to 0bd83245. No assertion, seed or fault was removed.

| test | change | verdict |
| --- | --- | --- |
| `test_doubling_the_ratio_keeps_the_loss_within_one_percent`, `test_a_worker_with_a_full_disk_follows_a_fork` | A longer timeout for a hang; more snapshots | See their rows above |
| `test_worker_that_has_not_joined_is_not_ready_and_ends_at_once`, `test_store_of_an_earlier_fork_is_no_violation` | One more assertion each | Stricter |
| `test_export_names_the_llama_cpp_option_if_the_converter_ignores_the_key` | The notice must also name `llama-quantize` | Stricter |
| `CommitRuleTest`, `CreateSampleCheckpoint` | The same metrics, in the type `StateMetrics` | As strict |
| `train` and `train_commits` of the tests' helpers | They pass on `is_long`, which is false by default | As strict for every other caller |
| The simulations that sanitizer builds omit | The list gains the new `large_takeover_test.cc` | No existing test leaves those builds |
| `test_thousands_of_snapshots_do_not_stall_a_run` | It has three workers again (1f7170fc) | Stricter than in 0.3.1: the same workers, 4,000 snapshots and timeout, without the expected failure. It must finish, which includes 4,000 copies of stage 1. It compares no digests, as before |

## The fixes of the bugs of 074dfce0

Models that wrote none of these changes read the diffs. Rows that they found weaker are in the last table, with what was done about it.

| test | change | verdict |
| --- | --- | --- |
| Every test with its own secret | A random secret replaces a constant (C405) | As strict |
| `test_worker_that_was_away_keeps_only_what_was_pinned_meanwhile` | Waits for the worker's checkpoints, not its log (C404) | As strict: set-up only |
| `test_wall_clock_skew_and_jumps_affect_nothing` | Monotonic timers bypass libfaketime (C401) | As strict: the same offsets and assertions |
| `disk_faults.c` | Uses a path's last `/runs/`; a new operation `flock` | As strict |
| `test_a_replay_continues_from_the_archive` | Either worker may download the state; neither may compute step 494 | As strict for the promise |
| `test_step_names_the_abandoned_pin_after_a_later_fork` | Also pins its fork's origin | As strict. Its bound of step 350 still depends on speed |
| `test_a_stale_paused_minority_does_not_fork_alone` | No wait for the roster; the kill waits for both stages of the last commit (C400) | Stricter on the roster, and otherwise as strict |
| Five tests of stale workers | No wait for the roster (F402) | Stricter |
| `test_side_that_has_taken_over_forks_only_with_force` | Half of the workers are refused, and then use `--force` (F400) | As strict, for a changed promise |
| `test_a_fork_that_ends_a_drain_advises_keeping_the_directory`, `test_template_outlasts_every_machine` | `--force` for half of the workers | As strict: set-up only |
| `test_every_worker_logs_the_commit_of_a_stop` | `--force` | The same assertions. No test has a `stop` during an unforced fork now |
| `AbandonedRetentionTest`, `ArchiveRetentionTest`, `RetentionFilesTest`, the simulator's forks | Forks list their steps; a new invariant for unlisted ones | As strict, or stricter |
| `test_restarted_site_does_not_confirm_the_copy_of_an_absent_site`, `test_run_finishes_with_a_damaged_abandoned_pin` | Status 5 instead of 0 | Stricter: they had required M212 and M403 |
| `test_emptied_site_does_not_accept_a_finished_marker_after_a_restart`, `test_marker_of_release_030_names_no_site`, `history_checker.py` | The new last line | As strict, or stricter |
| `SafetyChecker::RecordLogDamage` | Reads an image without the log's copies | As strict. It still excuses a gap that a copy could fill |
| `Cluster::DamageFile` | Half of the damaged logs lose their copies too, without a new random draw | Harsher for those. The other half now test the repair from copies |
| `ForkTest.ALogThatWasDamagedBeforeAForkIsRepairedAfterIt`, `VerifierTest::WriteStore`, `test_the_events_of_an_earlier_run_are_audited` | The set-up removes the log's copies too | As strict |
| `StoreTest.ReadersTakeEveryDamagedOrMissingRecordFromTheCopy` | No longer skips the empty file | Stricter |
| `TransportTest.MismatchIsNamedOnBothSides` | Expects `kOtherSecret` for another secret | As strict |
| `test_released_runs.py`, `test_imported_settings.py` | The new tensor names and tokenizer class | As strict |
| `MixedBackupTest` | Its runs have complete definitions | As strict |

| test | why it was weaker | repair |
| --- | --- | --- |
| `RandomMirrorTest` | It accepts the new end with unchecked copies and status 5, without comparing it with the state | As the review proposed, the final step must then be on the disks, and a restart of all workers must check the copies |
| `test_subspace_exports.py` | Its edited exports had only the earlier tensor names | It runs with both, which a second review found stricter |
| `test_finished_workers_report_and_then_mirror_a_new_pin` | A lone restart now has status 5 with or without the pin, so two assertions cannot fail because of it | None. The full restart and the export from each site are unchanged |
| `test_a_fork_resumes_with_every_copy_of_a_record_damaged` | A rebuilt record lacks `listed_steps`, and one checksum was compared with itself | The checksum now comes from a separate fork, and a new test asserts that the abandoned steps stay |
| The simulator's `FindCommittingStep` | It allowed a commit ahead of `commit_every` for 10 s after a drain. Seed 1660 has steps of 8 s, and its leaders had ordered step 7 during the drain, two steps ahead. The checker took that commit for one of step 8, which had no copies yet. It now also allows the two steps after the last one that was computed before a drain ended | None. An independent review found the product right, and the check of copies as strict. The check of the interval is slightly looser: a replay after a drain may commit any of those steps early. Recording each drain's range of steps would close that |
| `test_drain_hands_over_a_new_pin_of_an_abandoned_step` | It also accepts M506's last line, which names an unlisted step | None. That line also needs the complete handover, and the export is checked as before |
| `test_a_replica_behind_a_slow_link_loses_its_stage` | Its limit of 6 updates assumed one order of the starts. It now omits the backlog of a late replica, for which no commit waits, and the steps that an early one computes itself | A new `WithdrawalTest` has the limit of 6 for the latter, in one order. The test with real processes remains looser there |

## The speed work of issue 52, and the fixes beside it

A model that had written none of these changes read them. It ran nothing.

| test | change | verdict |
| --- | --- | --- |
| `test_a_run_survives_the_loss_of_all_disks_twice` | It takes the lowest step that any member has restored, instead of worker a's. No member may compute an earlier step | As strict in effect. The lowest step could hide one member's restore of an abandoned step, but every member's commits are still compared with the trainer's. The second check is stricter |
| `test_standbys_take_over_and_give_back` | It waits for the line of the site, which one `status` had to have. Every reply must have that line or "Without a site:" | Slightly looser, and rightly so: the old check needed every leader to answer within 500 ms. The faults and their checks are the same |
| `test_tarball_prepares_and_trains_from_any_directory` | One command runs without `LD_PRELOAD` | As strict |
| `test_step_names_the_abandoned_pin_after_a_later_fork` | The first two runs are finite, and are forked while paused. An assertion that step 150 is retained replaces the bound of step 350 | As strict for F53, by reading. Its first two forks are no longer live ones |
| `test_replacements_during_an_outage_archive_the_fork` | No longer an expected failure. It waits for b's `archive_owner` file before it kills a | The same assertion, but **the fault comes later**. The old program fails at the wait. The loss of the last owner before a new worker has written that file is untested, and still stops the uploads |
| `test_worker_without_both_copies_of_its_roster_does_not_fork_alone`, `test_replacements_do_not_complete_a_majority` | No longer expected failures. They check longer texts, and that no fork exists. The first adds a restart and the peers' return | Stricter |
| `MixedRetentionTest.ReplacementsKeepTheRuleOfOneOfTwoAbsentWorkers`, `ASnapshotThatWasNeverDueIsNotReportedAsUnmirrored` | No longer expected failures. The first checks both replacements | Stricter. A new test checks that a snapshot that was due is still reported |
| `test_open_reports.py`, now `test_reports_and_advice.py` | Six expected failures now pass. A shell runs the advice, the dead worker must raise its alert also after a restart, and `plan` must fail | Stricter |
| `test_verify_accepts_a_complete_sum_that_no_commit_used`, `test_an_abandoned_replay_with_a_faulty_worker_is_no_violation`, two new `VerifierTest`s | The fix of H14 and H271 was undone. The first two are expected failures again, and the others are removed with it | As strict as before the attempt |
| `test_scenario`, `RunVariantTest`, `FoldVariantTest`, `StageFoldsTest.MemoryStaysWithinItsEstimates`, `ExpectSameBitsEverywhere` | More cases: delayed microbatches, 7-bit products, and both tunings | Stricter. The earlier cases and tolerances are the same |
| `kExpectedFingerprint` | A new value, because the fingerprint now includes 7-bit products | As strict. The review did not recompute either value |
| `test_pytorch_reference.py` | The reference trainer selects the weights of a step, and has two more variants | As strict. Without delayed microbatches, its arithmetic is the same |
| `DrawRun`, `DrawSiteLossRun`, `CreateRandomFork` | The caller's overrides now come last. A fork of a run with delayed microbatches may change their count | As strict. Existing seeds draw the same runs and faults |
| `test_empty_workers_start_no_run_while_a_join_address_is_away` | No longer an expected failure. It also checks the advice, and follows it | Stricter. It observes for as long |
| `test_replacements_that_start_first_wait_for_the_stored_run` | The new text of the wait | As strict |
| `Workers`, `FaultyCluster`, and their tests that start some workers later | The first workers of a new run no longer list absent ones in `--join` | As strict. The set-up needed the timeout of F414. The faults and checks are the same |
| `NewRunTest.RetriesARefusedAddressOfAnyJoinedWorkerForTheTimeout`, `CrowdedStartTest.ASilentAddressDelaysTheStartOnlyByTheSearchTimeout` | Replaced. Nobody starts for 200 s and 70 s instead of 30 s, and all start once the address is removed or answers | Stricter: they had required F414. The limits of 3 s and 10 s, and the seeds, are the same |
| Five other `NewRunTest`s | Two omit the absent address and its 30 s, two spell out 90 s, and one drops a check for a text that no longer exists | As strict |
| `StartCluster` | Models the delayed hello, referrals and a queue of handshakes, whose default duration is 0 | As strict. It follows the product, and no limit or seed changed |

It also found races or weak assertions in six new tests. Their repairs were not reviewed again. One of them moves a fault:
`test_dead_worker_with_a_copied_advertised_address_raises_an_alert` now kills its worker only after the peers have stored that it shares an address, which takes up to half a second.

| test | change | independent review |
| --- | --- | --- |
| The simulator's check for gaps in a commit log | Seed 1444 cut steps 8 to 10 off a log and emptied its copy. A power loss brought back `commits/pending`, so the next start restored steps 9 and 10. The checker knew only of damage before a log's last intact record, and now also counts what a truncation removes | The product was right. As strict as the stated rule for logs of up to 256 steps, which all random schedules have. In a longer log, a cut in an earlier segment would also excuse gaps in the later ones |
| `test_slow_links_get_a_relay_site_and_the_proposal_launches` | Its `launch` has fixed stages. With injected delays, a relay worker rightly became the guest of a slowed stage. `DetourTest.AStepIsShorterThanTheDirectLinkAllows` checks the same with guests allowed | The first version also gave `plan` fixed stages, which was weaker. This one is what the review proposed |
| `ArchiveRetentionTest.AbandonedStepsExpireOnceTheForkHasAnArchivedSnapshot` | An archived origin no longer expires the only snapshot (R611) | As strict. The old expectation contradicted the manual |
| `test_idle_session_survives_a_peer_with_a_longer_timeout`, `test_open_limits.py` | Expected failures of A411 and A408. `MixedTimeoutsTest` replaces the first, and the second is now `test_many_token_files.py` | As strict for the transport, and stricter |
| `FixedAddressGroup.stop_workers` | It first waits until the asked worker reaches all others. `test_no_sequence_of_starts_changes_the_history` waited for a step that its restarted workers already had, and once stopped the run before two had connected | As strict. The manual promises only the reachable workers |
| `test_pin_warns_unless_a_holder_of_each_stage_has_it` | The survivors cannot store stage 1 of step 10. With a delay between the two kills, they rightly got a copy, and there was nothing to warn of | As strict. The review showed that the fault rule alone causes no warning |
| `DiskUsageTest` | Four more runs force both lost stages onto the workers that mirror a third, and the count with takeovers is 40 states instead of 27 (A291) | Stricter for covering the peak. The limit of 30% is looser, because it refers to the peak of more runs; the review accepts that, as the estimate is for the worst placement |
| The simulator's check for gaps in a commit log | A truncation excuses only the records of its own segment | Stricter |
| `test_an_abandoned_replay_with_a_faulty_worker_is_no_violation` | An expected failure, whose events must stay a violation. `test_only_a_replay_with_a_faulty_workers_inputs_is_no_violation` asserts both cases | As strict |
| `test_plan_gives_an_unlisted_link_the_rate_of_its_path` | It compared the whole prediction with that of a listed link, which simulated workers now treat differently. It checks the link's rate, and that the path's rate and round trip affect the step | Weaker without the round trip, which was then added as the review proposed |
| `SlowNetworkTest`, a case of `membership_test.cc` | A flag became an enum that also has frequent stalls | The first was weaker until it also asserted `HasSlowNetwork()`, as the review proposed |
| `DeltaCodingTest.AMalformedDeltaIsAnError` | The product's limit is 128 MiB instead of 4 | As strict: one byte above it |
| `plant_bugs.py` | "An end that ignores abandoned pins" was added and removed again, because `--ends` does not find it | An open gap of [that campaign](end-campaign.md) |
| The tests of R524, F528, A414 (two) and S306 | No longer expected failures; the first two check more | As strict or stricter. Each fails without its fix |
| `test_a_restored_replacement_may_have_the_name_of_an_excluded_worker` | No longer an expected failure. It waited for 1,000 commits, which measured speed, and now for the readmission and the worker's own updates | As strict. It fails without its fix |
| `ForkQuorumTest.LostRosterNeedsBothOptionsUntilAnIntactOneAnswers`, `RosterRulesTest` | The intact report has `covered_names` instead of `has_commit`, which was the cause of F528 | At least as strict |
| `test_an_unreadable_file_does_not_block_the_use_of_another_step` | A hard link keeps another file from reusing the unreadable inode, as in the other test with that fault. The case that the reuse exposed has its own test (S616) | As strict |
| `test_empty_worker_that_met_a_stale_worker_follows_the_next_fork` | Its set-up also waits for the third worker's commits. With delays, that worker started after the first was killed, and the fork was rightly refused. `test_an_empty_worker_that_met_a_stale_worker_follows_the_fork` and `test_a_worker_that_missed_a_fork_learns_it_before_the_next` had the same race, and have such a wait | Not reviewed. Only waits were added to the set-ups |
| `test_unaudited_step_advice.py`, `planner_test.cc`, `random_starts_test.cc`, the option `--filter` of `plant_bugs.py` | Changes since 074dfce0 that had no row | A review of all changed lines found none of them looser |
| `simulate --ends` in `make simulate` | Seeds 641 and 791 are expected failures, for the open bugs M624 and A625. All 1,000 still run | Not reviewed |
