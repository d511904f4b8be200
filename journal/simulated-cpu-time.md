# The protocol's CPU time in the simulator, and `plan` on the simulator

## Problem

The simulator charged nothing for the protocol, sent at any rate, and scaled all payloads by one factor. It promised 93% goodput where machines gave 57%, and showed guests as free.
`plan` used a formula ([planner.md](planner.md)), which agreed with that simulator within 30%. Against real traces, at the machines' own speeds, the formula gave 5.2 to 5.6 s for `fenmark`'s 7.9 to 8.8 s,
and 5.2 s for the 10.4 s of 96 machines. The target was 15%.

## What is simulated

| cost | model | value, and its source |
| --- | --- | --- |
| A round | The event loop is busy for it, and the running task loses that time | 0.35 ms. A regression of 168 workers' loop time on the simulated counts gave 0.38; timers gave 0.39 per reconciliation ([protocol-costs.md](protocol-costs.md)) |
| A frame | Added to the next round | 0.02 ms, a guess: the regression cannot separate it from rounds |
| A payload | Both machines' CPUs handle each slice of 128 KiB. The session waits for them, while others use the link | 2.5 ms per MB by the same regression. The test machines' tunnels take about 30 |
| Speeds | Each machine's varies by up to 35%, for up to a step or 6 s at a time | Real tasks have a deviation of 0.27 to 0.37 of their mean, a correlation of 0.4 with the next task, and 0.12 over a step |

All are 0 or off unless a scenario sets them, so no fault test changed. Leader rounds cost as much as any other, although they take 0.9 to 3.2 ms in large stages.

| option for the sizes | verdict |
| --- | --- |
| A small model with the job's proportions | Headers and entropy tables dominate its sums, and one shape cannot fit every stage. It remains as the reference of `protocol_agreement_test` |
| Objects padded to their real size | A 1.3B step would copy gigabytes |
| A kind in every chunk | Changes the wire, and so the timing of every seed |
| **The network reads the subscriptions that pass, and gives each chunk its part of the object's real size** | Chosen. It costs 2% and needs nothing from the protocol. The windows of 8 and 4 MiB per peer never bind |

## Getting to 15%

The traces are those of `compare_builds.py` on one-core machines. Cells are the error of the predicted step.

| model | `fenmark` | every stage in every site, 24 | 96 | link-bound | five uneven clusters |
| --- | --- | --- | --- | --- | --- |
| Speeds from CPU time; payloads preempt a task completely, at 30 ms per MB over the speed | +17% | -16% | -13% | -15% | |
| The same at 40 ms, with rounds of 0.35 ms | +67 to +169% | -5% | | | |
| Payloads share the core equally with the task | -4 to +9% | -4 to +3% | -18 to +10% | +12% | -7 to +48% |
| Their cost does not depend on the speed, at 45 ms | -9% | -16% | -27% | -18% | -12 to +12% |
| Speeds from the jobs' durations; 30 ms; links at 85% of their rate | -12% | -15% | -23% | -9% | -15 to +1% |
| **Speeds vary** | -8 to +2% | -3 to 0% | -10, -13, -19, -28% | -6% | -6 to +7% |

- **Complete preemption was unstable.** A guest's state of 30 MB stopped one task for a second, its worker looked 15 times slower, the leader moved its work, and more guests followed. The kernel gives a task half of the core.
- **The third row fitted by two errors that cancelled.** The uneven clusters, which had been held out, showed it. A throttled worker that stores copies paid 100 ms per MB, although a tunnel is not throttled, and that excess stood in for the missing variation of speeds.
  The time that tasks lose beyond the event loop follows their CPU time (32% on 24 machines, 50% on 96) better than the bytes, so part of it is probably the hosts'.
- The last three rows were chosen with the uneven clusters in view, so those are no longer held out. 85% is what one BBR connection delivered on a lossy link.
- Every deviation of a speed is followed by its opposite. A short simulation has too few draws to reach the mean otherwise.
- **The 96 machines' traces end at step 4 or 5,** when guests are still being added, and `plan` times steps 6 to 9. Two longer runs came after the model was fixed, and are timed from step 6:
  +7% with every stage in every site, and +18% with uneven stages and 128 microbatches. The second miss was not examined.

Under `launch` on 8 cores, five random clusters (seeds 303, 309, 310, 325 and 326 of `validate_plan.py`) gave -13, -8, -12, -9 and +3%, from `plan`'s own profile and the default costs.
They were run three times while the model changed. The first run gave -17, +15, -14, -21 and -24%. The formula had put a state copy on the wrong link, and its bytes bounded the step; the links' bytes now come from the simulation.

## `plan`

The formula takes a millisecond and still ranks the candidates. The simulation runs once, on the result. A step without a site is the formula's, times the simulation's correction.
Every simulated step is a checkpoint step, with states divided by the commit interval, so that 16 steps can stand for an interval of 25.

The simulation showed a cost that the formula lacked. With GPUs, a 1.3B step at 32x takes 3.5 s, not 0.9: one event loop sends and receives a stage's sums. The formula now has that term, so proposals stop raising the ratio there.
With links of 100 Gbit/s inside a site and 0.1 ms per MB, the step would be 1.2 s.

A simulated step of 96 workers takes 7 s of CPU time, and one of 240 takes 15 s, so large jobs are sampled. With every stage in every site, before speeds varied:

| workers, microbatches | formula, s | corrected by a sample | whole simulation | CPU seconds, sample and whole |
| --- | --- | --- | --- | --- |
| 240, 480 | 6.95 | 6.82 | 7.12 | 67, 149 |
| 24, 1,024 | 122 | 116 | 123 | 61, 340 |
| 400, 64 | 2.49 | 2.47 | 3.67 | 29, 113 |
| 1,000, 2,000 | 7.09 | 6.95 | not run | 62 |

The third is a miss, whose cause was not examined; the formula assumes one computing site there.
A spread 1.3B job fits only about 8 steps, during which the coordinator still tries standby sites, so its predictions scatter by 20 to 30% between similar settings.

`protocol_agreement_test` has its limit of 15% and its four spread clusters again. Its 12 clusters are within -5 to +2%.

## The simulator's own speed

A seed takes 1.0 s of CPU time on a loaded Zen 4 machine. The engine is under 5% of that, the model's arithmetic 9%, and the rest is the protocol, with no part over 10%:
serving subscribers 6 to 14%, the leaders' assignments 10 to 15%, zstd 6 to 10%, allocation 15%.

| option that changes no result | CPU time | decision |
| --- | --- | --- |
| tcmalloc or jemalloc instead of mimalloc, whose `new` mostly waits for a cold free list | -7%, -4% | Dropped: the heap tests measure through mimalloc |
| Huge pages | -3% and +4%, within the noise | Dropped |
| Profile-guided and link-time optimization | 17.8, 21.7 and 22.6 s for 24 seeds against 24.0, 24.3 and 27.4 | Dropped: its two builds took 70 CPU minutes |

So the simulator is no faster than before. A real gain needs a protocol that does not recompute everything in each round.
