# The schedule of overlapping steps

## Problem

On 24 one-core machines, `fenmark`'s workers have jobs for 63 to 76% of a synchronous step, and no order of tasks within one step recovers that ([shared stages](shared-stages.md)).
`training.delayed_microbatches` lets the first k microbatches of a stage start before the previous update. The goal was 1.4 times the speed on 24 machines, and 1.25 on 192. **Neither was reached.**

## Design

The protocol is that of `update_delay = 1`, with one gate: a forward task runs only if the replica holds a state with its weights (`StateChain::GetComputableEnd`). Stored activations pin their weights,
so backward tasks need no gate. Audits, subtractions, recomputed messages and replays all pass through the same function.

| part | rule | why |
| --- | --- | --- |
| Order | The older step first, as before | Every other order was as fast or slower (below) |
| Microbatches in flight | By the step's shortest round trip, not its first | The first microbatches wait for the later stages' updates, so forward tasks always came first |
| Sums on a link | Before the next step's activations | With a full delay they come after them |
| A late replica | It lacks the state that the step's last microbatch needs | |
| Memory | Three packed copies of the weights. Without spare memory a replica runs one step at a time | |
| Shares | No charge for the fill and the drain, and the whole update counts | West had been given less, and idled for a quarter of the step |
| Exchanges between sites | 15% of the step is free | In two of two runs on machines, the shared stage was given up after five or six steps |

## Measurements

The simulator ran the real protocol with the task times of Zen 3 machines, and each worker replayed the slowdowns of one real trace. It gave 11.67 s and 78% busy for synchronous steps, where the machines took 11.52 s at 76%.
With 0.38 of those times (Zen 5), four seeds of 14 steps each; a row's standard error is about 1.5%:

| | step, s | busy |
| --- | --- | --- |
| Synchronous | 4.59 | 76% |
| 32 delayed, with the gate alone | 4.17 | 83% |
| With the round trip, the shares and the exchanges, and half the thresholds for guests | 4.07 | 85% |
| And no moves in a step until the previous one has ended | 4.13 | 84% |
| And no moves of started microbatches | 4.09 | 85% |

An event model with the same noise, three balanced replicas per stage and no moves compared orders and shapes. k falls with the square of the remaining stages, unless stated.

| k of stage 0 | 24 workers, s | with a linear fall | 120 contributors, without link limits, s |
| --- | --- | --- | --- |
| 0 | 4.78 | | 2.78 |
| 16 | 4.39 | 4.35 | 2.71 |
| 24 | 4.23 | 4.15 | 2.63 |
| 32 | 4.11 | 4.02 | 2.54 |
| 48 | 4.01 | 3.95 | 2.40 |
| 64 | 3.97 | 3.89 | 2.23 |
| `update_delay = 1` | 3.91 | | 1.89 |

The gain follows the mean of k over the stages. In the simulator, delaying 8 or 16 microbatches in the last stage too gained nothing. The first two columns also let audits yield to the next step, which is worth 0.4% and was not built.

| order in that model, with 24 delayed | step, s |
| --- | --- |
| By the first round trip; **by the shortest** | 4.27; **4.24** |
| Input gradients first; forward tasks first | 4.33; 4.44 |
| Earliest deadline across both steps, the best of 20 settings | 4.23 |

On 24 Zen 5 machines, without guests and standbys, one run each: 4.89 s synchronous, and 4.15 s with 32 delayed (1.18 times). With the guests of that time the gain was lost in [their noise](guest-noise.md).

## Wrong guesses

- **That 37% of waiting allows 1.4 times the speed.** Jobs take longer when steps overlap, because the tunnel's CPU time then competes with them: 3.9 s of jobs per worker instead of 3.5. And the workers' speeds vary too much to keep all above 90%.
- **That weight gradients should no longer be deferred.** Running them at once cost 4.5% in the simulator. Deferred, they fill the drain, which is the same as a larger k.
- **That guests are cheaper with overlap.** Half the thresholds gained little in the simulator. On machines they gave 46 updates per step and a slower run, so they were removed.
- **Counting the previous step's remaining work in the moves:** 1% slower in the simulator.

## What stands in the way

Every microbatch beyond k crosses the whole pipeline between two updates of stage 0. A large cluster's step is mostly that latency, so it gains under 10% from 32 delayed microbatches.

## Faults

`simulate --partial-delay` draws 1 to 12 delayed microbatches from a stream of its own, and its forks change the setting. `PartialDelayTest` measures 1.16 times the synchronous speed without a fault,
1.16 with a dead replica, and 1.20 with one at a tenth of its speed.
