# Where a step of `fenmark` goes, and what scheduling can still gain

## Problem

On 24 one-core machines a step took 8.2 to 8.4 s, of which the busiest site computed 6.3 to 6.7. On 96 machines with every stage in every site, the coordinator added 26 to 38
secondary replicas without a fault, which cost 10 to 13%. Several scenario tests passed by chance.

## The critical path

Followed backwards through the traces, a step of 8.3 s has 3.7 s of input gradients, 2.3 of forward tasks, 0.75 of weight gradients, 0.7 of updates, 0.2 of audits, 0.3 between jobs and 0.3 on the network.
It is not one slow worker: the path changes its worker about twelve times. A worker's mean task time changes by 8 to 12% from step to step.

## Policies, in a replay

A throwaway model of 100 lines replayed the task times of ten runs under other policies, 40 runs of 8 steps for each. With the product's policy it gives 8.42 s, as the machines do.

| change, by itself | step, s | repeated forward passes, without audits |
| --- | --- | --- |
| None | 8.42 | 1.4% |
| Constant speeds | 7.63 | 0.5% |
| Home stages only; 2, 4 and 8 secondary replicas | 9.23; 8.42, 8.42, 8.45 | |
| No moves; no moves of started microbatches; none from a merely slower worker | 8.95; 8.78; 8.61 | 0; 0; 0.5% |
| No audits; audits after the next step's tasks | 8.40; 8.43 | |
| Round-trip margin 0, 0.6, 0.9, 3 | 8.54, 8.44, 8.42, 8.69 | 0.9 to 1.9% |
| Tasks by deadline; later stages first; earlier stages first | 8.42 to 8.51; 8.42; 8.43 | |
| Round robin by speed; slow workers last to start, first to end | 8.46; 8.43 to 8.46 | |
| Shares with more weight on late stages, or on slow workers' latency | 8.42 to 8.49 | |
| Speeds from 16 or 200 samples | 8.42, 8.40 | 2.7, 1.0% |
| Moves by the length of the ready queue | 8.17 to 8.30 | 4.5 to 1.3% |
| Secondary replicas in a neighbouring site | 8.23 | |
| Half the update time; a quarter of the sums' time | 8.26; 8.30 | |

**No order of tasks gains more than 1%, and no policy more than 3%.** The rest is the workers' noise (0.8 s) and the fill and drain. Moves by the ready queue need each worker's queue in its other
stages, and were not built. Moving one home stage to a neighbouring site balanced the sites on the machines (6.0 s each), and gave 8.3 to 8.8 s against 8.4. The simulator had promised 9%, so that was not built either.

## Secondary replicas without a fault

| finding | change |
| --- | --- |
| One worthwhile gain added replicas up to 3% of the best deadline, however many that took | Each is charged 0.4 of a step per worker. Measured were 0.75 on 96 machines and 0.4 on `fenmark`; at 0.5, `fenmark`'s east gets none |
| That alone left 36 on 96 machines: step 1's times are twice as long and noisy, and each correction counted as a large change | Where sites share all stages, replicas need a measured step and 8% after the charge. Step 1's speeds are no reference for a large change |
| That left 19 to 21, and steps of 9.8 and 9.0 s against 9.0 and 8.6 without any. They saved 0.3 s of waiting, and cost 0.6 to 1.4 s of drain and sums | There the first replica needs 16% after the charge |
| At the end of a step, four fast samples replaced a worker's speed by 2.5 times its mean, in four of four runs | Only the end of a slowdown is a sudden increase. In a replay of 1,425 worker steps, estimates too low by a factor of 1.8 fell from 43 to 4 |

Charging replicas after a fault too, and removing those that gain less than half their charge, failed: a death left 86% of the goodput instead of 90%, and a slow last stage took 3.24 s instead of 2.95.
The busiest worker's time is the same for 18 to 24 further replicas there, but the step is not.

## Moves

The step in which a worker dies, in fault-free steps, over 12 seeds and four victims:

| variant | mean | worst |
| --- | --- | --- |
| Before | 1.23 | 1.38 |
| Started microbatches leave a replica that has far more work in another stage | 1.18 | 1.25 |
| The same, and a round-trip margin of 0.9 instead of 1.25 (1 is kept, and costs 0.3% without a fault) | 1.15 | 1.22 |

Moving started work for any large lag instead made a step of `fenmark-linkbound` with a fault 15.6 s instead of 12.1, because its messages crossed the link twice.

Reports lag, so a microbatch that had just moved looked like the least advanced one. One went through four replicas at the end of a step, and cost 0.4 s. It now stays unless its owner is overloaded.
In a large stage, nothing moves unless a replica is overloaded. A slow last stage on 108 workers then takes 2.97 s instead of 3.01 (8 seeds of up to 25 steps), against its test's limit of 3.08.
Pinning only started microbatches, more weight on late stages, and counting a running input gradient as done gained nothing there: a third of that step is sums on the links.
A change of site is charged 0.9 s instead of 0.3: on 96 machines each of its crossings took 0.3 to 0.75 s. The step in which a whole site slows down takes 3.7 s instead of 3.1 for that.

## Configured rates

A site never computes if its link's configured rate alone makes the step longer than computing without it. Adding the links' time to the tasks' instead, as `plan`'s formula does, made a random cluster 20% slower for good,
because transfers overlap tasks. A symmetric rule flipped with the first speeds, and delayed the measured choice by three steps.

## Open

- The simulator reaches 78 to 79% of the site limit on `fenmark`, and 49% on `fenmark-spread`, where its sums are three times too large. The targets were 80 and about 65%.
- On 96 machines, 18 to 20 secondary replicas remain, against 26 to 38. The last stage justifies the first, and each correction of a stage's work then adds more without a charge.
- The test of a slow last stage has a margin of under 4%, and single steps vary by as much.
- Steps of 37 ms in one site are 5% slower than in 0.1.0.
