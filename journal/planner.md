# Predicting a step

`plan` must predict a step within 15% on clusters that it was not tuned on, and be fast enough to search
placements. The first version met that on 6 of 12 clusters, with -49% on `fenmark`. [docs/planning.md](../docs/planning.md)
has the current figures.

## The model

| option | verdict |
| --- | --- |
| The step limit, a closed formula | Leaves out fill, drain and the reduction. The measured mean step was 1.0 to 1.7 times the limit, so no constant factor fits |
| The protocol under `tests/simulation` | Exact, but one `fenmark` scenario takes seconds, and a search needs hundreds |
| **A task graph with list scheduling** (chosen) | A whole search of `fenmark` takes seconds. It calls the protocol's code for the deal, the memory budget, the in-flight target, auditors, copy holders and link deadlines. It restates the reduction trees, and has no rebalancing within a step |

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

## Open

- **`update_delay = 1` with a stage in two sites** is predicted 22 to 28% too fast (seeds 26 and 41). The second deal at first applied there too, and
  made seed 41 -50%: a delayed step starts from an older state, so a late total costs the replica nothing. It is now limited to synchronous runs. Seed 26's
  link was only 78% busy in the run, and seed 41's carried more bytes than predicted; neither was explained.
- **The cores' speed.** A layer's forward task was profiled at 48 to 77 ms within one hour. On the newest models, `fenmark` gave -14%, -11% and +17% in three runs, and in
  each the predicted step limit was 14 to 28% above the measured one. In the second, a worker also shared its core with another job.
- Seeds 21 to 31 were run before the second deal, which changes none of their predictions by more than 1%, except seed 24's. Seeds 27, 29, 44, 47 and 48 were not run.
