# Changes to existing fault tests in release 0.3.0

A fault test's limits, timing, workload and seed may not change to make it pass. A wrong test is replaced with one as strict, which someone else checks.
Every row below was checked by an independent model review, which wrote none of the code. It read the differences from 0.2.0 (d0a9914) and from
0.1.0 (b6c7bb7), and did not run the tests or the planted bugs. Measured figures are the authors'.

**Verdict.** No check of digests, exactly-once sums or codec versions is looser than in 0.2.0. Three changes accept more, each for a stated reason.
Of the loosenings of 0.2.0, 14 are restored, and those in [the last table](#not-restored) are not.

## Looser than in 0.2.0

| test | before | now | review |
| --- | --- | --- | --- |
| `wrong_bits_campaign.cc`, waiting for a commit | A healthy replica had to go on alone after it had disagreed with the faulty one | The same 600 s. A machine is added only if the faulty worker is down, no other can host the stage, and the status asks for a replica | The old test was wrong: that survivor has the same evidence as a faulty one, which committed wrong gradients. This is an exception to promise 4, listed in the manual. Four new faults make the safety checks stricter |
| `safety_checker.cc`, `CheckCopies` | A remote replica was current from its first update of the parent state, unless that preceded its hosting of the stage | It must have held that state without a gap since before the report deadline | Changed after seed 8811865 failed. It excuses a replica that dropped the state and reloaded it 100 ms before the commit, of which no leader can know. The 300 ms and the two-disk check are unchanged. Accepted |
| `solver_test`, a site behind a slow link | Never computes, given the link's rate | `standby_selector_test`: computes in at most 4 of the first 5 steps and 15 of 1,000 later ones | The rate is now learned from steps, which takes probes. The rate is 0.1.0's 0.3 bytes/s for any stage size. Accepted as a change of design |

## Restored

| test | in 0.2.0 | now |
| --- | --- | --- |
| `plant_bugs.py` | Two audit bugs were deleted | Both are back, with a third. They get 2,000 seeds with a faulty worker in each, where 0.1.0 had 400 mixed ones |
| `safety_checker.cc` | Excused any divergence in three steps around each result of a faulty worker | Only in steps that were uncommitted when it was killed, or that no exclusion had followed when the run ended. 0.1.0 never killed it, and skipped the check in the second case |
| `stale_codec_filter.cc` | Changed only a version's last chunk | Changes any chunk, with the same probability per transfer |
| `fault_campaign.cc` | Required no progress of workers without a home stage | Requires it whenever they have the memory for the missing stages |
| `scale_scenario.cc` | A tuned link window | The default |
| `scale_test`, a leader's control bytes per replica | 1,000 | 900 |
| `scale_test`, a slow site passes work on | From step 6 | From the step of the fault |
| `scale_test`, a slow last stage | 8 steps, two checks fewer | 32 steps and both checks. The baseline for "no step over 1.2 times" is step 2, where 0.1.0 took steps 3 and 4 |
| `fixed_batch_test`, gap after a site's loss | 7 earlier steps | 3 later steps |
| `pool_test`, `EverySiteComputes` | Did not check its name | Each site runs a fifth of the tasks or more |
| `pool_test` | Passed without the pool | A new case needs 75% of the limit where home stages reach 55% |
| `reduction_tree_test.cc`, slow replicas | Two cases were deleted | `ShardsFollowTheWeights`, `ASiteWithLittleWeightIsNoHub` and `slow_network_test.cc` |
| `QuantizerTest`, error budgets | Only the codec of 0.1.0 | The same rows and budgets, and nine for the default codecs |
| `ShardTest.TokensDoNotStayResident` | Deleted | Back with its limit, which now also holds for the heap |

## As strict, or stricter

| test | before | now | review |
| --- | --- | --- | --- |
| `cluster.cc`, `process.cc`, `fault_campaign.cc`, `seed_runner.cc` | One run and one checker | One checker per run of the history. Every third seed has a second campaign with forks | The same calls without a fork |
| `random_scenario.cc`, `seed_runner.cc`, `wrong_bits_campaign.cc` | Drew `runtime.routing` | That setting is gone. New draws add memory limits, a slow machine, wrong rounding and delayed audits | The same ranges and more faults, but every seed now gives another scenario. A seed that failed on 0.2.0 proves nothing by passing |
| `SeedTest.AWrongStateOfACommittedStep…` | Seed 2321683 showed the case | The seed has shifted. `DisputeTest.AReplicaWithAWrongStateOfACommittedStepReloadsIt` forces the case | Replacement |
| `SeedTest.RandomScenariosAreSafeAndLive` | Two threads | One per CPU | The same seeds and checks; results do not depend on the threads |
| `CommitRuleTest`, a total that was merged differently | Another `gradient_norm` | Another `total_digest`; another norm alone now excludes the worker | Stricter |
| `test_a_divergence_gives_the_command_that_recovers` | The losses of the run before the bad fork | The commits and digests of `train`, forked with half the rate | Stricter |
| `test_forks_a_running_cluster_and_a_paused_worker_follows` | No worker receives any state of the fork's step | None receives its own stage's | The origin is now mirrored, which takes such a copy |
| `test_forks.py`'s functions, `NullHost`, `retention_test.cc`'s `kPolicy`, `reduction_test.cc`'s orders, `loss_estimate_test.cc` | | Moved, or adapted to a type | Renames |
| `reduction_tree_test.cc`, three cases | One tree | The broadcast tree has the same members, weights and inner nodes. Every shard's tree must partition the step | As strict, after the review had a slow standby put back |
| `gradient_sum_test.cc`, lossless blocks | Block 0 had 251 rows | A second tensor keeps that size | The same rows |
| `solver_test`, guests | Exactly 12 replicas; worker 1 is the guest | At most 10, with the same limit of 1.2; worker 3, one of three equal ones | As strict |
| `solver_test`, stragglers | 85% with standing spares | 85% with the replicas that the slowdown adds | Weaker alone. `pool_test`'s unchanged limits cover the step of the fault |
| `pool_test`, a guest is dropped | Worker w2 hosts 2 stages, then 1 | At least 9 replicas, then exactly 8 | Stricter at the end |
| `test_placement.py`, `planned_routes` | Ran without moves | The same file must still run | The mode is gone |
| `test_page_renders_given_states` | The first of five alerts, and "3 more" | Every line | Stricter |
| Refused NumPy files and JSON lines | Big-endian, Fortran order, an unpaired surrogate | These are read and compared; other files are refused | Their reference readers accept them |

A proposal to sample `ScaleTest`'s heaps at the end of a step, after that check had failed, was refused: the heaps are smallest there. The test is unchanged.
The new `slow_host_test.cc` uses unscaled payloads, after a draft with the usual scale had missed its 300 s. So it shows that the slow worker takes the stage, but not how soon with states of real size.

## Not restored

| test | 0.1.0 | now |
| --- | --- | --- |
| `Cluster::RunUntilStalled` | 300 s for a commit | The same, but each replayed step restarts the timeout if the run has forks or unassigned workers, or a worker computed for 80% of it |
| `protocol_agreement_test` | `plan` within 15% of the simulator, on four spread clusters | Within 30%, on three |
| `join_referrals_test` | 80 sessions | 80 in three checks; 90 at a start of 240 workers, which reaches 85 |
| `recovery_test`, an unreachable stage | Resumed with one of its replicas | All of them restart |
| `recovery_test`, a faulty worker | Default hosting | No guests |
| `rebalancing_test`, `test_worker_moves_to_a_stage_that_has_lost_its_spare` | A stage that loses its spare gets another; no step over 1.2 times | Deleted with their mechanism. `pool_test` allows 1.35 times in the step of a fault, and 75% of the limit, or 40% on `fenmark-spread`, whose link window is still tuned |
| `test_placement.py`, wire ratios | Equal | Within 0.2% |
| `link_rate_test.cc` | Utilization over 0.97, a queue under 100 ms, up to 2,000 Mbit/s and 200 ms of jitter | `link_utilization_test.cc` has the utilization limits on whole workers, up to 200 Mbit/s and 90 ms of jitter. The queue is the kernel's, and is not tested. 200 Mbit/s at 200 ms with jitter reaches 0.77, and was left out |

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
