# What limits a synchronous step, and which scheduling rules matter

## Problem

The first run of `fenmark` on 24 separate machines (tag `baseline`) took 10.4 s per step. Its slowest stage was busy 84% of
that time. The trace showed the pipeline moving in waves: stage 0 ran ten forward passes, stopped at its activation
budget, and waited 2.4 s for the first gradient. It also repeated a quarter of its forward passes.

## Experiments

All in the simulator, on `fenmark`'s topology with forward, input-gradient and weight-gradient tasks of 45, 68 and 30 ms, an
update of 120 ms and 15% jitter. Each figure is step limit / step over six steps of one seed; seeds differ by about 0.5 points.

| stored microbatches per replica | 10 | 14 | 20 | 40 |
| --- | --- | --- | --- | --- |
| limit / step | 77.0% | 83.1% | 89.3% | 94.1% |

| rule, by itself | 14 stored | 20 stored |
| --- | --- | --- |
| Input gradient, then forward, then weight gradient (kept) | 83.1% | 89.3% |
| The same, never running a forward pass beyond the budget | 83.3% | 89.3% |
| Forward first | 81.6% | 83.7% |
| Forward first, and a weight gradient next when it frees a slot for one (1F1B) | 84.6% | 87.8% |
| 1F1B, with the last 8 microbatches only on fast replicas | 85.1% | 88.4% |
| 1F1B, with the first 4 only on fast replicas | 84.9% | 87.8% |
| 1F1B, without audits | 85.2% | 89.4% |

The guess was that task order and latency-aware dealing would matter most. They move the result by under 2 points, in
either direction. Memory moves it by 17, because the slowest stage hides fill and drain only behind deferred weight
gradients, and each of those holds a slot. So the order stayed, and a stored microbatch shrank from 49 MB to 28 MB, which gives 19
slots in the default budget and 88.2%. Forward passes beyond the budget gain nothing here; they stay for models whose budget holds fewer microbatches than the pipeline has stages.

With 19 slots: routes planned before the step and never changed give 82.3%, and a one-step delay gives 95.0%.
`fenmark-spread` gives 66.4%. There all eight stages exchange their sums across the links at nearly the same time, and stage 0's, which
the next step waits for, gets only its fair share of the link.

## Stragglers

With a replica slowed to 30%, the second step after the slowdown reached only 94% of an adapted cluster's goodput. The slow replica
ran its neighbour's audit after its own late update, and so held up the first microbatches of the next step. Auditors that are 1.5 times
slower than their target now come last; the same test gives 102%.

## Messages sent twice

A fault-free run on a loaded machine measured a ratio of 7.1 where the codec gives 8.25. A moved microbatch's new owner asked the
previous stage for its input again, and the next stage switched to the new owner although the old one's output was already on the link.
Two rules remove most of this: inputs come from a replica of the same site that has them, and a computed message keeps its sender.
They were not measured separately. A message that is in flight at the moment of a move can still be sent twice.

With 0.2% of the budget in reserve, one boundary of a ten-step run still measured 7.99. The reserve is now 2%, which costs 0.1 of 5.16 bits
at 8x and 0.05 of 2.38 at 32x. It also exposed [a bug in how bits were fitted](codec-quantizers.md#backward-bits-that-the-forward-budget-capped).
