# Predicting a step

This describes release 0.1.0. [simulated-cpu-time.md](simulated-cpu-time.md) has the present method.

`plan` must predict a step within 15% on clusters that it was not tuned on, and be fast enough to search
placements. The first version met that on 6 of 12 clusters, with -49% on `fenmark`. [docs/planning.md](../docs/planning.md)
has the current figures.

## The model

| option | verdict |
| --- | --- |
| The step limit, a closed formula | Leaves out fill, drain and the reduction. The measured mean step was 1.0 to 1.7 times the limit, so no constant factor fits |
| The protocol under `tests/simulation` | Exact, but one `fenmark` scenario takes seconds, and a search needs hundreds |
| **A task graph with list scheduling** (chosen) | A whole search of `fenmark` takes seconds. It calls the protocol's code for the deal, the memory budget, the in-flight target, auditors, copy holders and link deadlines. At first it restated the reduction trees, and had no rebalancing within a step |

Task times come from real steps of the stages `[0, 1, 0, 0]` layers, which separates the embedding, a
layer, a boundary and the head. Profiling the real stages would need the whole model in memory.

A gradient sum over n microbatches is taken as `gradient_bits + log2(n) - 1` bits per value, and 0.8 fewer
with entropy coding. The first guess was 2 bits more; the first steps of `fenmark` showed about 12 bits at
n = 32 and 10 at n = 12.

## Separating the errors

A prediction can be wrong in its task times or in its schedule, and the two had been cancelling. So runs were traced, and the
simulation was repeated with the task times of the trace. What then remained was the schedule's error. The clusters used for
this were `fenmark`, `fenmark-spread` and seeds 1 to 10, and later 24, 26 and 41.

**Most of the -49% was the machine.** That run shared its cores with other jobs. At a higher priority than theirs, and with the
scheduler's newer task order, the unchanged model was 9% too slow on `fenmark`, and within 15% on six random clusters.

| error | evidence | change |
| --- | --- | --- |
| The profile timed step 1 | Stage 0's update took 260 ms there and 93 ms in the run: it maps memory and initializes the codec | Step 2 is timed: 104 ms |
| The profile ran on one core | Under 24 workers and other jobs, tasks took up to 55% more CPU time than alone | As many copies run as the cluster keeps cores busy. Not measured by itself on an idle machine |
| The event loop was free | Tasks in the trace took 1.5 to 2 ms longer than in the profile, whether 15 or 50 ms long. A `perf` profile gives it 4.5% of a core | 2 ms per task. This is the only measured constant |
| Backward tasks always came first, and every replica audited | With traced times, `fenmark` is now predicted to 1% | The in-flight target and the choice of auditors are the protocol's functions |
| A prediction below the link's limit | 4.30 s against a limit of 5.99 s: state copies yield, and the commit window let the six simulated steps outrun them | Never less than the busiest resource |
| The holder of a single replica's state was random | With neighbours in two sites, the copy crossed one link or the other; seeds 3 and 10 were 22% off | The protocol breaks the tie by name instead of incarnation, and `plan` calls that function |
| A remote replica kept its share | Seed 24, +36% with traced times: in the run its total came 2 s late, so the scheduler left it without work | A second deal with the first simulation's delays, which the scheduler's cost model already accepts: +5%. Seed 5 went from -6% to -11% |
| Slow workers were too fast | Their tasks took 0.77 of the expected time at speed 0.3 | A bug in [the speed limiter](link-and-speed-emulation.md#speed), not in the model |

## What failed

- **Profiling each kind of task for all microbatches in a row**, so that activations leave the cache as in a filled pipeline. Twenty copies then
  spent their time in page faults: a weight gradient took 43 ms instead of the run's 25 ms.
- **A CPU cost per byte sent.** The event loop's time showed no clear dependence on it, at most 1 ms per MB, so it was left out.
- **The median step.** Commits can come in bursts: over 5 steps, two clusters had a median of 61% and 83% of their step limit, which no
  schedule can sustain. The script takes the mean between the second and the second-last commit.
- **A state copy as one FIFO transfer** delayed the next step, and seed 2 was predicted 36% too slow. Long transfers now go in parts.

## The first validation

Single runs of 6 or 7 steps on a loaded Zen 5 machine; cells are predicted / measured.

| cluster | error | step, s | step limit, s | cause of a miss |
| --- | --- | --- | --- | --- |
| `fenmark` | +17% | 7.93 / 6.80 | 7.03 / 5.47 | The cores were 28% slower during the profile than during the run |
| `fenmark-spread` | +2% | 8.15 / 8.00 | 6.66 / 6.16 | |
| `fenmark-linkbound` | -6% | 13.21 / 14.11 | 10.57 / 10.89 | |
| 21 | +5% | 2.80 / 2.67 | 2.21 / 2.11 | |
| 22 | -2% | 4.58 / 4.68 | 4.58 / 4.53 | |
| 23 | +1% | 2.39 / 2.37 | 2.39 / 2.39 | |
| 24 | +41% | 2.99 / 2.13 | 2.14 / 2.08 | A late remote replica. The model was corrected on it: +5% with the run's task times |
| 25 | +32% | 11.56 / 8.78 | 11.55 / 10.70 | Not established; the run beat its own limit, so a worker may have moved to the bottleneck |
| 26 | -28% | 4.48 / 6.22 | 4.22 / 4.34 | `update_delay = 1` and a stage in two sites |
| 28 | -1% | 4.26 / 4.30 | 2.91 / 2.90 | |
| 30 | +12% | 13.06 / 11.65 | 13.04 / 10.47 | |
| 31 | -6% | 2.88 / 3.05 | 2.08 / 2.47 | |
| 41 | -50% | 1.81 / 3.65 | 1.81 / 3.21 | The same as 26. After a correction on it, the prediction is 2.64 s, or -28% |
| 42 | -14% | 20.83 / 24.14 | 20.83 / 20.78 | |
| 43 | +3% | 2.29 / 2.23 | 2.29 / 2.18 | |
| 45 | +2% | 10.56 / 10.40 | 10.56 / 10.52 | |
| 46 | -9% | 1.70 / 1.87 | 1.07 / 1.02 | |

What was open after it:

- **`update_delay = 1` with a stage in two sites** is predicted 22 to 28% too fast (seeds 26 and 41). The second deal at first applied there too, and
  made seed 41 -50%: a delayed step starts from an older state, so a late total costs the replica nothing. It is now limited to synchronous runs. Seed 26's
  link was only 78% busy in the run, and seed 41's carried more bytes than predicted; neither was explained.
- **The cores' speed.** A layer's forward task was profiled at 48 to 77 ms within one hour. On the newest models, `fenmark` gave -14%, -11% and +17% in three runs, and in
  each the predicted step limit was 14 to 28% above the measured one. In the second, a worker also shared its core with another job.
- Seeds 21 to 31 were run before the second deal, which changes none of their predictions by more than 1%, except seed 24's. Seeds 27, 29, 44, 47 and 48 were not run.

## The protocol as the reference

A real run takes minutes and mixes both kinds of error. `tests/planner/protocol_agreement_test.cc` runs the protocol under the simulator with a model 256 times smaller, whose bytes count 256 times,
in about 3 s per cluster. Seeds 0 to 399 were used for tuning. The old model missed 29 of them, with a mean absolute error of 4.7%.

Part of that was the test's own error: the small model's sums are 0.66 to 1.34 times the estimated size, so it now measures them. The rows below include that, the
protocol's reduction tree, and a commit that waits for two disks instead of all.

| model | mean absolute error | misses of 400 |
| --- | --- | --- |
| Six steps, a second assignment for late remote replicas of synchronous runs | 5.0% | 29 |
| Nine steps, four of them timed | 4.5% | 26 |
| The same without any second assignment | 4.4% | 25 |
| Any replica is late that gets its state after the stage's first forward task, also with `update_delay` | 3.5% | 16 |
| The same, and states get half of a contended link (rejected: no gain) | 3.4% | 15 |
| Three rounds of damped delays, the shortest counts | 3.4% | 15 |
| **One round of delays and two of `RebalanceOwners` on the simulated progress, the shortest counts** | 2.8% | 9 |
| The same with four rounds of moves | 2.8% | 10 |

- The wrong guess was that only remote replicas are late. A worker at speed 0.3 also takes 3.3 times as long for the update, and the scheduler moves its work.
- The rounds of moves do not converge. With the estimated sum sizes, the last of four rounds missed 38, their median 31 and the shortest 14. So the shortest is a heuristic, about 1% optimistic on average.
- Counting the first assignment too was as accurate, but kept work on a remote replica that the scheduler would leave idle.
- An event-driven model with changing owners was not built: it would restate most of the replica and the leader.

Seeds 1000 to 1299 were then run once: 3.3%, with 13 misses (1023 -21%, 1045 +16%, 1054 -22%, 1061 +15%, 1062 +22%, 1065 +25%, 1077 +23%, 1146 +42%, 1176 +20%, 1202 -26%, 1215 +16%, 1229 +15%, 1263 -22%).

Seed 363 showed a cost in the scheduler, which the model reproduces. A remote standby's total has an earlier deadline than the next step's activations on the same link, so the next stage waited about 2 s of a 3.6 s step for a replica that computed nothing.

## Large clusters

The old model always chose one computing site where it could, and sent both standby sites their totals directly. The new one simulates lanes, passes the exchange time to `ChooseSiteShares`, and follows the ring.
These use the same test with equal task times; the rows of 400 and 1,000 workers have eight stages.

| workers, microbatches, s per microbatch | protocol, s | old, s | new, s |
| --- | --- | --- | --- |
| 72, 32, 0.03 | 0.49 | 0.58 | 0.47 |
| 72, 32, 1 | 5.21 (5.49 at the old commit) | 8.27 | 5.28 |
| 400, 64, 0.44 | 4.95 | 5.80 | 4.72 |
| 400, 64, 0.11 | 1.62 | 1.66 | 1.61 |
| 400, 800, 0.11 | 4.03 | 3.84 | 3.83 |
| 1,000, 64, 0.11 | 1.43 | | 1.42 |
| 1,000, 2,000, 0.11 | 4.21 | | 4.20 |

With lanes, a link carried up to 1.5 times the predicted bytes; moves between lanes are not modelled.

The search balanced stages over all sites, which gave one stage 32 to 49 of 1,000 workers per site and 5.22 s. Balancing each site gives 4.92 s. A proposal for the 1.3B job took 1.33 s, and 1.52 s after the leaders' moves, so a candidate now counts with the longer of the two.

## Task times on an idle machine

Seven earlier seeds were traced on an idle virtual machine whose cores were about four times slower, with the old model. The profile of one step gave 0.8 to 1.27 times the run's task times, and
its update took either 323 or 430 ms. It now averages 6 s, and counts only the cores that the slowest stage keeps busy. Neither change was measured by itself, and the noise remains: 0.84 to 1.21 in the last validation.

In the same traces, a throttled worker's tasks took 1.10 to 1.18 times as long as speed 0.3 implies, 0.99 to 1.18 at 0.5, and 1.01 to 1.11 at 0.7. Most of that is CPU time, probably for cold caches. It accounts for up to 13 points of the misses on seeds 102 and 103.
A slow machine has no such cost, so `plan` does not model it. After those two misses, the script got a second prediction with the factor 1 + 0.18 (1 - speed), fitted on the traces and then run on seeds 201 to 204. Seed 205 was stopped after three steps for lack of time.

## Behaviour and limits in 0.4.0

The prediction gives the step time, the bottleneck, each state's size, the traffic on each link, the disk writes, the
estimated cost in loss, and the effect of losing each site, with the memory and the token files that its takeover needs. A proposal divides the layers among the stages and assigns the
machines. As many stages as possible get two machines, even if fewer would be faster. `plan` names the stages that have only
one, and the machines that it leaves out. Where slow links limit the step, it may give a site's machines no stage, so that they relay for the other two (`relay_workers`).
Start those without `--stage`, and give every worker the `cluster.links`. It keeps the number of stages, and keeps your own placement if that simulates faster
and has no more stages with one current replica. It also names the stages whose replicas the links cannot keep current. A run that starts from a subspace export also keeps its `layers_per_stage`, and a
boundary without a trained projector is proposed uncompressed.

`--output` writes the settings that you gave, with the proposed layers, cluster and ratios. All others stay unset, so you can
add `[data]` later.

`plan` times the tasks of a one-layer model, and ranks placements with a formula. It then runs the workers' own protocol in the
simulator for up to 16 steps, with those task times, the sizes of the real messages, sums and
states, the workers' memory budget, and the protocol's CPU time. The predicted step is the mean of the later half.

The simulation has at most about 96 workers, 1,536 forward passes per step and 2 million events. A larger job is simulated on a
sample, whose result corrects the formula. If four steps do not fit, `plan` says so and prints the formula's time.

| job | profile | simulation, on one core |
| --- | --- | --- |
| `fenmark` | 13 s | 9 s |
| 96 to 1,000 workers | 13 s | About a minute |
| 1.3B shapes on 24 workers | About 90 s | 15 to 55 s |

On up to 24 machines, the predicted step has been within 15% of the measured one when `plan` was given
each machine's real speed.

- It assumes that no machine fails, and that several threads reach 80% of their separate speeds. With `--teraflops`, they reach all of it.
- Give `--lan-mbit-per-second` if a site's network is slower than 10 Gbit/s. At 1.3B, 600 Mbit/s add a tenth to the step.
- It assumes that each machine's speed varies by up to 35%, as on shared hosts. Dedicated machines can be about 10% faster.
- Give each link the rate that TCP delivers on it, which is about 85% of a lossy link's nominal rate.
- It predicts the steady step. The first five steps of a large cluster are slower.
- A sample misses costs that only the whole cluster has. With far more workers than microbatches, the step can be a third too short.
- A proposal is chosen without regard to memory. Its prediction includes it, and `plan` fails if the stages do not fit. At 1.3B, `--network-cpu-ms-per-megabyte 30` once predicted over twice the measured step.
- It is least certain, by 20% or more, when a stage is spread over sites whose link is full.

## A prediction for a 1.3B model

These are not measurements, and farpipe has no GPU kernels. The CPU rows have the task times of release 0.3.1. The job has 24 layers of width 2048, and `fenmark`'s 24 machines, links and
batch. A full-speed machine is either a GPU that sustains 150 TFLOP/s, or 32 Zen 5 cores.

```sh
job=(--predict-only --disk-megabytes-per-second 2000 --set training.steps=100000 --set compression.ratio=8
  --set model.vocab_size=32000 --set model.hidden_size=2048 --set model.intermediate_size=5504
  --set model.num_attention_heads=16 --set 'model.layers_per_stage=[3,3,3,3,3,3,3,3]')
farpipe plan configs/fenmark.toml "${job[@]}" --teraflops 150                # GPUs
sed 's/speed = /threads = 32, speed = /' configs/fenmark.toml > cpus.toml
farpipe plan cpus.toml "${job[@]}"                                           # CPUs; run it on such a machine
```

| machines | ratio | step, s | days for 100,000 steps | bottleneck | recovery of a lost site from snapshots, min |
| --- | --- | --- | --- | --- | --- |
| GPUs | 1 | 28 | 33 | A link, 23 s | 53 |
| | 8 | 5.7 | 6.6 | A link, 2.8 s | 16 |
| | 32 | 3.5 | 4.1 | The sums inside a site, 2.5 s | 12 |
| CPUs | 1 | 30 | 35 | A link, 22 s | 56 |
| | 8 | 13 | 15 | A site's cores, 6.1 s | 28 |
| | 32 | 14 | 16 | A site's cores, 6.0 s | 29 |

- A ratio above 8 gains nothing on CPUs. On GPUs, the one thread that sends and receives the sums of a worker with `threads` below 8 then limits the step.
- Keep each stage in one site. With every stage in every site (`fenmark-spread.toml`), the sums fill the links, and a step takes 65 to 125 s at any ratio.
- At ratio 8, all disks together write 26 TB a day with GPUs, and 12 TB with CPUs.
