# A fair PyTorch peer

The goal is 3 times PyTorch's goodput on `fenmark` and 12 times on `fenmark-linkbound`. A weak peer would make either
figure meaningless, so the work went into making the peer fast.

## What the peer was given

- **Overlapped transfers.** gloo starts a transfer only when the receive is posted, and the stock `Schedule1F1B` and
  `ScheduleGPipe` post it when they need the tensor. `overlapped-DEPTH` is a 1F1B order for PyTorch's own schedule
  runtime that posts all receives first and never waits for a send.
- **Placement.** PyTorch needs pipelines of equal length. `fenmark` as configured gives two, one of them held to half
  speed by stage 4: a capacity of 1.5 cores per stage. Reassigning stages by speed gives two full-speed pipelines
  (`fastest-only`, 2.0), plus a half-speed one (`by-speed`, 2.5). Microbatch shares follow the speeds.
- Fused QKV and gate/up matrices, bf16 gradient sums, and glibc set not to return memory. None was timed by itself.
- No checkpoints, and no link latency: the kernel at hand had `tbf` but no `netem`.

## Measurements

All are single runs. Unless noted, the full-size ones are on an idle 32-core Zen 3 machine, with one timed PyTorch step.

| job | system | tokens/s |
| --- | --- | --- |
| `fenmark` | PyTorch, by-speed, overlapped-2 | 2,777 |
| `fenmark` | PyTorch, fastest-only, overlapped-2 | 2,586 |
| `fenmark` | farpipe, ratio 8, at ea82b30 (CPU not recorded) | 4,260 |
| `fenmark` | farpipe, ratio 8 | 5,216 |
| `fenmark-linkbound` | PyTorch, fastest-only, overlapped-2 | 1,045 |
| `fenmark-linkbound` | farpipe, ratio 32 | 4,698 |
| 3 stages, hidden size 256, 6 workers, loaded Zen 5 | PyTorch, by-speed, overlapped-2 | 7,916 |
| the same | PyTorch, same capacity, stock 1F1B | 5,667 |

The two small runs gave equal losses at every step. The third pipeline adds 7%, not the 25% of its capacity: it gets few
microbatches, and fills and drains at half speed.

Both targets are missed on this machine: 1.9 and 4.5. With AVX2, farpipe's fixed-order bf16 product is two FMAs, so it
has no arithmetic advantage over fp32, and a step is 25 s of computation. The peer's link bound at 12.5 Mbit/s is 86 s,
so even the peer's measured 125 s allows a quotient of 12 only with a step of 10 s.

## What failed

The first sweep, over nine combinations of placement and schedule, produced nothing: every PyTorch run hit its timeout.
It assumed the development machine's Zen 5 and did not record the CPU. With oneDNN and ATen capped to AVX2, one block's
forward and backward takes 11 s in bf16 and 1.2 s in fp32, against 0.7 s with bf16 instructions (one loaded core). The
peer now computes in fp32 where those instructions are missing, and still sends bf16.

On the development machine at a load of 60, the peer's step took 56 s, which says nothing about either system.

## Not measured

Any full-size run on an idle CPU with bf16 instructions; the stock schedules, other depths, and the `configured` and
`one-site` placements at full size; repeats. `one-site` matters most. By arithmetic, eight workers of one site, limited by a
half-speed one, need about 100 s per step on the Zen 3 whatever the links, which is less than the 125 s above.

## On Zen 5, in bf16

One 32-core virtual machine on a shared host, with nothing else running in it. Rounds are in order; steps are in seconds.

| benchmark | system | tokens/s | steps |
| --- | --- | --- | --- |
| `fenmark` | farpipe | 21,237 | 5.37 to 6.90 |
| | `pytorch:by-speed:overlapped-2` | 9,090 | 13.35 to 15.49 |
| | `pytorch:by-speed:1f1b` | 7,168 | 18.05 to 18.52 |
| `fenmark-linkbound` | farpipe, ratio 16 | 15,861 | 7.92 to 8.64 |
| | farpipe, ratio 32 | 18,336 | 6.89 to 7.61 |
| | `pytorch:one-site:overlapped-1` | 2,453 | 53.43 |
| `fenmark` | farpipe | 16,524 | 7.56 to 8.22 |
| | `pytorch:by-speed:overlapped-2` | 7,965 | 16.00 to 16.91 |
| | farpipe, uncompressed | 14,718 | 8.60 to 9.27 |

Both targets are missed, on two rounds where three were intended. A block is 2.8 times as fast as PyTorch's, so 3x on `fenmark` would need farpipe to lose less
around its blocks than the peer does. It loses more: the codec takes 11 to 14% of the CPU and audits 3%, and the peer moves workers to the stages that need them. The 12x target assumed a
link-bound peer (1,045 tokens/s), but eight stages fit inside one site, and that pipeline is 2.3 times as fast.

## After the second round of speed work

Commit 788de73, with [the new task order and 27 stored microbatches](scheduling.md), [5.5% faster tasks](microbatch-roofline.md) and
[the link arbiter](link-scheduling.md). The same machine, otherwise idle; rows are in order.

| benchmark | system | tokens/s | steps |
| --- | --- | --- | --- |
| `fenmark` | farpipe | 20,461 | 5.31 to 7.19 |
| | `pytorch:by-speed:overlapped-2` | 8,595 | 14.90 to 15.60 |
| | farpipe | 18,284 | 5.34 to 8.32 |
| | `pytorch:by-speed:overlapped-2` | 6,703 | 19.13 to 19.98 |
| | farpipe | 16,479 | 7.27 to 8.63 |
| | `pytorch:by-speed:overlapped-2` | 6,921 | 18.87 to 19.01 |
| `fenmark-linkbound` | farpipe, ratio 16 | 18,305 | 7.00 to 7.45 |
| | `pytorch:one-site:overlapped-1` | 2,263 | 57.91 |
| | farpipe, ratio 32 | 19,444 | 6.09 to 7.71 |

The host slowed during the second round, so 2.7 flatters and 2.4 is the figure to trust. At 100% of its step limit farpipe would reach about 2.9.
So scheduling cannot close the gap, and the tasks are within 25% of the multipliers' limit. What remains is the codec's 13.7%, of which the fp32
projector products are half; bf16 products would halve those, but change every digest and void the loss measurements.

A ratio of 24 would probably be within 3% of the loss, and worth at most the 6% between the last rows. Its loss run was stopped at step 114 of 400 for lack of cores.

## Release 0.3.0

`benchmarks/compare_pytorch.py` on a 32-core Zen 3 virtual machine (AMD EPYC family 25, model 1; AVX2, so PyTorch computes in fp32). The systems alternated, farpipe for four timed steps and PyTorch for one.

| job | farpipe, tokens/s | PyTorch, tokens/s | quotient of the medians | target |
| --- | --- | --- | --- | --- |
| `fenmark`: `launch` against `pytorch:by-speed:overlapped-2` | 10,770, 9,683, 10,013 | 2,416, 2,859, 2,853 | 3.5 | 4.3 |
| `fenmark-linkbound`: `farpipe:32@2,5` against `pytorch:one-site:overlapped-1` | 10,963, 11,396, 10,694 | 1,045, one run | 10.5 | 14 |

Both targets are missed. At 32x the cores are the limit: a step takes 12 s, and its messages under 3 s of a link. `launch` has the links' latency, and the other systems have none.
No other PyTorch placement was timed again, and `fenmark-linkbound` at 8x was not compared with the earlier releases.
