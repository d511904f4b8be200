# Routing, update delay and gradient grid on real machines

## Problem

Three choices trade step time against something else: planned or dynamic routes, synchronous or delayed updates, and a fine or coarse
gradient grid. The criterion is the time to a fixed validation loss. [The simulator](scheduling.md) had predicted 88% of the step limit for
`fenmark`, and 95% with the delay.

## Method

One `farpipe worker` per one-core Zen 5 virtual machine on shared hosts, with rates and round trips imposed on packets of up to 60,000
bytes. "Current" is commit 2b85062. The rows are in the order of measurement.

Steps are the gaps between commits, without the first; delayed runs also omit the second and the last, which overlap only on one side. The
compute limit is, for the slowest stage, 64 microbatches and the update over the sum of its replicas' rates. Each rate is the inverse of the
replica's mean wall time per microbatch in the trace, so it includes throttling, stolen time and the network tunnel's share of the core.
Repeated tasks and audits do not count. The link limit counts payload bytes on the busiest direction, repeats included.

| benchmark | build | settings | steps | tokens/s | median, s | longest, s | compute limit, s | link limit, s | limit / median | peak MiB | digest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `fenmark` | current | | 8 | 12,650 | 10.33 | 10.65 | 8.17 | 0.68 | 79% | 896 | f7c1b0d8 |
| `fenmark` | baseline | | 8 | 12,000 | 10.90 | 11.51 | 8.42 | 0.67 | 77% | 764 | 74c7a3eb |
| `fenmark` | current | delay | 10 | 13,310 | 10.29 | 10.68 | 8.74 | 0.68 | 85% | 966 | 4976fd95 |
| `fenmark` | current | ratio 1 | 7 | 9,770 | 13.45 | 13.95 | 10.04 | 5.56 | 75% | 1,028 | c272b3c1 |
| `fenmark` | baseline | ratio 1 | 6 | 9,780 | 13.60 | 14.01 | 9.62 | 5.73 | 71% | 941 | bfb4640f |
| `fenmark` | current | planned | 8 | 10,990 | 11.56 | 13.28 | 8.65 | 0.67 | 75% | 894 | f7c1b0d8 |
| `fenmark` | current | straggler | 8 | 8,550 | 15.34 | 15.91 | 13.33 | 0.67 | 87% | 883 | f7c1b0d8 |
| `fenmark-spread` | current | | 7 | 11,100 | 11.57 | 14.07 | 8.53 | 2.65 | 74% | 868 | 93e88662 |
| `fenmark-spread` | baseline | | 5 | 10,780 | 12.31 | 12.90 | 8.67 | 2.41 | 70% | 782 | 385abfa1 |
| `fenmark-spread` | current | delay | 9 | 13,260 | 10.09 | 10.87 | 9.22 | 2.63 | 91% | 1,022 | 14be46f8 |
| `fenmark-spread` | current | 6 bits | 7 | 11,440 | 11.34 | 12.26 | 8.87 | 2.38 | 78% | 881 | 788180bc |
| `fenmark-spread` | current | ratio 1 | 5 | 7,940 | 16.35 | 17.83 | 10.61 | 12.27 | 75% | 991 | 4e11f2d9 |
| `fenmark-spread` | baseline | ratio 1 | 4 | 7,820 | 17.71 | 18.03 | 9.81 | 11.67 | 66% | 903 | f55e194d |
| `fenmark` | current | planned, straggler | 8 | 8,430 | 15.55 | 15.98 | 12.22 | 0.67 | 79% | 901 | f7c1b0d8 |
| `fenmark-linkbound` | current | | 6 | 6,650 | 19.54 | 21.65 | 7.49 | 11.69 | 60% | 861 | c94d9d2c |
| `fenmark-linkbound` | baseline | | 5 | 7,200 | 18.01 | 18.99 | 7.26 | 11.19 | 62% | 735 | 385abfa1 |
| `fenmark-linkbound` | current | ratio 32 | 6 | 14,080 | 9.29 | 9.61 | 7.09 | 2.70 | 76% | 876 | a09f6afe |
| `fenmark-linkbound` | current | ratio 32, delay | 9 | 16,590 | 7.67 | 8.93 | 6.96 | 2.71 | 91% | 991 | a6952592 |
| `fenmark-linkbound` | current | delay | 9 | 7,420 | 17.11 | 35.69 | 7.36 | 13.01 | 76% | 973 | 14be46f8 |
| `fenmark-linkbound` | current | ratio 16 | 6 | 11,770 | 10.98 | 12.18 | 6.99 | 5.64 | 64% | 831 | 1834d783 |
| `fenmark-linkbound` | current | 8 s peer timeout | 5 | 7,240 | 18.15 | 18.46 | 7.82 | 11.46 | 63% | 815 | ff379f2e |
| `fenmark` | current | | 8 | 12,760 | 10.44 | 11.06 | 7.81 | 0.67 | 75% | 863 | f7c1b0d8 |
| `fenmark` | baseline | | 8 | 12,240 | 10.60 | 11.83 | 7.76 | 0.67 | 73% | 763 | 74c7a3eb |
| `fenmark` | current | ratio 1, light, delay | 8 | 18,460 | 7.34 | 8.56 | 6.29 | 5.73 | 86% | 1,255 | 9b18eeab |
| `fenmark` | current | ratio 1, light, delay, 0.1% loss | 8 | 18,520 | 6.89 | 8.52 | 6.13 | 5.55 | 89% | 1,188 | 9b18eeab |

In the straggler runs, one of stage 5's two replicas dropped to 30% speed 2 s into step 4, and the row covers steps 6 to 8. The planned run
without a straggler had `perf` attached to four workers for half of its steps. One further straggler run was discarded, because another job
was started on its machines by mistake. "Light" has 16 sequences of 128 tokens per microbatch and `intermediate_size = 64`, to load the links.

All workers of a run agreed on every digest, and so did all runs of one build and definition (which includes the number of steps) across
routing, stragglers, placement and link rate. `farpipe train` gave f7c1b0d8 too.

## Routing: dynamic

Both give the same bits, so step time decides. Planned routes were 15% slower, or 9% relative to each run's own limit. With a straggler:

| step | 2 | 3 | 4 (slowdown) | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| dynamic, s | 11.3 | 10.3 | 15.0 | 15.2 | 15.3 | 14.7 | 15.9 |
| planned, s | 12.9 | 11.1 | 38.2 | 13.4 | 15.6 | 15.1 | 16.0 |

Planning adapts at the next step, but pays 23 s for the step in progress. Dynamic routing has no transient at all.

## Update delay: off

The delay raised goodput by 5% on `fenmark`, 20% on `fenmark-spread`, and 11% and 18% on `fenmark-linkbound` at ratios 8 and 32. It reached
76 to 91% of the limit. Two steps in flight exceed the activation budget: stage 0 ran 83 to 108 forward passes per step, against 70.

[The first trial](update-delay.md), on a tiny model, put its cost at 0.4 to 1.2% of the loss, which would have been close to break-even. At half of
`fenmark`'s width ([compression.md](measurements-0.3.0.md#loss-of-compression)) the delayed 8x run ends at 2.381 after 400 steps. The synchronous run is at
2.384 after 300, before its learning rate has finished decaying. So the delay needs at least 1.33 times the steps for at most 1.2 times the
speed, and it ends 7% above the uncompressed loss. It loses on all three benchmarks. That is one seed, with no retuning of the learning rate.

## Gradient grid: 8 bits

On `fenmark-spread`, 6 bits cut the traffic between replicas in different sites from 205 to 177 MB per step, and the median step by 2%,
which is within the noise. They cost 0.18% in loss [on a tiny model](gradient-sums.md). At half width, 4 bits cost 2.9%, or about 9% more steps by
interpolation; at that slope 6 bits need 0.6% more steps, and more if the tiny model understates them threefold, as it does 4 bits.
That is a tie at 200 Mbit/s, so 8 bits stay, which leaves the loss budget to compression. Slower links between replicas were not measured.

## Other findings

**Goodput has hardly changed since the baseline:** +5% and +4% in two alternating pairs on `fenmark`.
A stored microbatch is smaller, so stage 0 repeats fewer forward passes (71 against 80 per step),
and limit / median rose by 2 to 4 points on `fenmark` and `fenmark-spread`. The compute limit stayed about the same, with a costlier
quantizer; the two were not measured separately.

**The simulator is optimistic by 9 to 13 points on `fenmark`.** Its replicas have their nominal speeds and 15% jitter. In the first run stage 2 was busy
82% of the step, three points of that with audits and repeats. It idled mostly while waiting for the first activations and the last gradients.

**`fenmark-linkbound` at ratio 8 reaches only 60%.** In the trace of step 4, nearly all stages idle together for about 2 s, and 11 live sessions were closed
in six steps after 1.7 s or more without input (12 for the baseline; also 12 in `fenmark-spread` at ratio 1). The guess was that these closures
caused the stalls. With `runtime.peer_timeout_ms = 8000` the step was 18.2 s with no closure, so they are mostly a symptom. TCP retransmission timeouts are the next
suspect: the workers on either side of a link counted 150 to 760 each over all runs, and one 60,000-byte packet occupies this link for 38 ms.
That was [confirmed and fixed later](link-scheduling.md). With the delay, commits came in bursts, 4 to 36 s apart.

**Packet loss.** Uncompressed `fenmark` is limited by these cores, not by its 200 Mbit/s links, so the light variant was used, with 0.1% loss on the
90 ms link. Its mean step was 7.1 s with and without loss: 151 Mbit/s of activations, and as much of gradients. The compute limit was still the
higher one, so this shows that the loss costs nothing at 76% of the link's rate, not that the link stays full. At this packet size 0.1% is also
40 times fewer losses per byte than at an MTU of 1,500; [the transport benchmark](measurements-0.1.0.md#transport) covers that case.

**Threads.** One worker with one layer, the embedding and the head, 32 microbatches, on an 8-core machine; three alternating runs of two timed steps.

| threads | worker's step, s: median (range) | `train`, `fenmark` with 16 microbatches, one step, s |
| --- | --- | --- |
| 1 | 8.56 (7.28 to 10.44) | 24.9 |
| 4 | 2.78 (2.68 to 2.86) | 8.8 |
| 8 | 1.66 (1.62 to 1.78) | 4.9 |

The digests were equal. The virtual cores may share physical ones, so the shortfall could not be divided between the machine and the code.

**CPU profile.** `perf record -e cpu-clock` for 42 s on one worker each of stages 2 and 5, grouped by symbol: matrix products and packing 60%
(the projector's included), the codec's other functions about 6.5%, the kernel 7 to 10%, hashing 0.6%, TLS 0.5%. On stage 2 the event loop thread had
5.6% of the samples, and the disk and other helper threads 0.3%.
