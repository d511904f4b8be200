# What limits a synchronous step, and which scheduling rules matter

## Problem

The first run of `fenmark` on 24 separate machines (tag `baseline`) took 10.4 s per step. Its slowest stage was busy 84% of
that time. The trace showed the pipeline moving in waves: stage 0 ran ten forward passes, stopped at its activation
budget, and waited 2.4 s for the first gradient. It also repeated a quarter of its forward passes.

## First round: task order and memory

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

## Second round: from a real trace

`fenmark` stayed at 75 to 81% of its limit on real machines, where the simulator had promised 88%.

### Where the time goes

In a `launch` trace, forward, input-gradient and weight-gradient tasks (F, B, W) took 53, 78 and 25 ms, and an update 90 ms. Each replica of
stage 5 has 32 microbatches. Between its last B and its first F of the next step, the gradient must reach stage 0, stage 0 must update,
and an activation must come back. In this *bubble* the replica can only run W tasks, its audit and its own update. So

    step = 32 (F + B) + bubble + W x (32 - stored microbatches) + idle time between its first F and its last B

The bubble is at least 0.84 s and measured 1.3 s. Two other terms were avoidable:

- With 19 stored microbatches, 13 W tasks ran outside the bubble.
- Running B first keeps only as many microbatches in flight as the steady state needs, one per F + B + W. When the forward tasks run out,
  the replica could take one gradient per B, but they arrive at half that rate. It fills the gaps with the very W tasks that it should keep for the bubble.

The network thread also takes 3.5 to 5% of a worker's core, and an audit 3% of a two-replica stage's work. The limit counts neither, so
about 92.5% is the most that any order can reach.

### Calibration

The experiments ran the real protocol in the simulator, with these changes to `fenmark_scenario.cc`, which are not committed: the measured
task times (doubled F and W on the last stage) plus 4% for the network thread, 25% jitter per task, speeds 3 to 6% off their nominal values
and drifting every 2 s, real sizes for each kind of object, and a real slot count. The earlier optimism probably came from a W that was 21% of a microbatch
instead of 16%, and from the missing network thread. For the old code this gives 82.4% on `fenmark` and 74.3% on `fenmark-spread`; `launch` gave 83.0% and 70.4%.

### What each change gains

Limit / step, as the mean of 10 seeds of 7 steps, with tasks 15% shorter than above. Differences under 0.5 points are noise.

| | `fenmark` | `fenmark-spread` | `fenmark-linkbound`, ratio 32 |
| --- | --- | --- | --- |
| Before: 19 slots, B first | 80.5% | 69.9% | 76.3% |
| Only: F first until 1.3 round trips are in flight | 83.3% | 73.0% | 78.3% |
| Only: 28 slots | 84.7% | 72.9% | 79.6% |
| Both | 86.9% | 74.9% | 80.8% |
| Both, and each link sends sums one at a time, lowest stage first | 86.9% | 79.5% | 80.8% |

**The round trip is measured**, from the start of a forward task to the arrival of the step's first gradient, and divided by the replica's own B. So the
target follows links, depth and speed. A fixed 3 microbatches per later stage, or F first for the last 4 to 8 microbatches, gained about
as much on `fenmark` but would need tuning elsewhere. Margins of 1.0, 1.3 and 1.7 are within 0.5 points on `fenmark`. Always running F first is 1 to 2 points worse than
the rule: the final run of B tasks gets so long that stage 0, which must also keep up with its W tasks, falls behind.

**The memory came from the corpus.** Every worker kept all 113 MiB of it resident after hashing it at the start, and a larger corpus would have
taken more. Pages are now released after each read. The rest of a full worker is about 100 MiB of state, sum and scratch, 100 MiB of messages and
other small allocations, and cached blocks. One slot is worth 0.25 points.

| slots | block cache's slack | peak MiB | |
| --- | --- | --- | --- |
| 28 | an eighth plus 64 MiB | 982 to 996 | Nothing kept it under 1 GiB |
| 28 | 64 MiB | 925 to 944 | About 70 MB mapped again in every step: F, B and the update use different block sizes |
| 27 (kept) | an eighth plus 32 MiB | 950 to 982 | 800 to 3,400 page faults per step instead of 5,000 to 6,000 |

Charging a slot its real size (21 MiB after F, 25 MiB after B) was not built: at the end of a step every slot of the slowest stage has the larger size.

### What did not help

Each against the same configuration without it; the figures are points on `fenmark`, then on `fenmark-spread`.

| idea | gain |
| --- | --- |
| The last 10 microbatches go to whichever replica would finish them first, and do not move to slow ones | +0.9, +0.9 with B first; -0.7, -0.1 with the new order |
| The same for the first 10 | +0.1, -0.3 |
| The same for all 64 | -1.1, -2.7 |
| Slow replicas finish 1, 2 or 4 of their extra task times early | +0.5 to -0.7, +0.1 to -0.9 |
| A stage moves work only if it is behind the slowest stage's pace | +0.3, +0.5 |
| A penalty for moving queued microbatches, and slower speed averages | +0.2, +0.3 |
| Never moving a started microbatch | -3.0, -1.6 |
| Stopping F at 1.3 round trips in flight, so that more work can still move | -0.7, -0.6 |
| No audits | +0.5 on `fenmark`: they already run in the bubble |
| Progress reports only every 100 ms, which would save about 0.5% of a core | -0.6, -0.1 |
| Activations pass sums on a link, without an order among the sums | 0 on `fenmark-spread` |
| Sums for half-speed replicas go last | -1.3 on `fenmark-spread` |

The guess was that slow replicas at the two ends of a step explain the 0.45 s by which the bubble exceeds its minimum; the trace shows them there. But two fast replicas
of stage 0 need 52 ms per gradient for B and W, and stage 5's last gradients come every 40 ms. Without the slow replica a queue forms that costs as much as its longer tasks.

Rejected by arithmetic: sending most of a sum early (one microbatch's gradient is nearly as large as the sum of 26); recomputing operands in W to shrink a slot
(17% less memory for about 5% more work on every stage); one audit for both replicas of a pair (it would halve the sample).

### Why 85% stays out of reach on the other two

- **`fenmark-spread`** gives 84.4% even with sums of 100 kB, with the longer tasks, where `fenmark` gives 86.7%. Its fast replicas rotate through the sites, so a microbatch crosses at least three links
  on its way to stage 5, and stage 0's sums add at least 0.25 s to the bubble. In real traces they take 0.3 to 0.35 s, because two or three sums still share a link.
- **`fenmark-linkbound` at ratio 16** is bound by its links: 5.4 s in each direction. The last activation to cross must still make the rest of its round trip, about 1.4 s, and no
  task can hide that. The bound is about 79%.

### Real runs

`launch` on a 32-core Zen 5 machine that other jobs kept at a load of 30 to 140. Task times varied by 30% between runs and by 10% between the cores of one run, so these
runs do not confirm the simulated gain; each row is one run, and they were not alternated. Later builds also have faster kernels, the link arbiter, and a throttle that no longer gives
half-speed workers 0.52. Runs of one definition had equal digests.

| benchmark | build | steps | limit, s | median, s | limit / median | peak MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `fenmark` | before | 7 | 5.26 | 6.34 | 83.0% | 861 in another run |
| `fenmark` | both changes, 28 slots | 7 | 4.92 | 5.84 | 84.1% | 982 |
| `fenmark` | the same, faster kernels | 7 | 4.85 | 5.76 | 84.1% | 996 |
| `fenmark`, with one of stage 2's cores shared with another job | e7fe361 | 13 | 5.07 | 7.78 | 65.3% | 982 |
| `fenmark` | c3c3410 | 12 | 6.30 | 7.59 | 82.9% | 985 |
| `fenmark-spread` | before | 6 | 5.06 | 7.19 | 70.4% | |
| `fenmark-spread` | 5c4b8a1 | 7 | 5.91 | 7.94 | 74.4% | 950 |
| `fenmark-spread` | c3c3410 | 10 | 5.98 | 7.78 | 76.9% | 981 |
| `fenmark-linkbound`, ratio 32 | c3c3410 | 9 | 5.12 | 6.49 | 79.0% | 967 |
| `fenmark`, `update_delay = 1` | 5c4b8a1 | 10 | 6.26 | 7.17 | 87.4% | 1,070 |
| Not tuned on: width 256, 5 stages, 14 workers of speeds 0.4 to 1, 40 microbatches | before | 12 | 1.08 | 1.30 | 83.1% | 702 |
| The same | both changes | 12 | 1.08 | 1.23 | 87.3% | 580 |

On an otherwise idle Zen 3 machine, whose tasks take four times as long, e7fe361 gave 88.1% and 89.1% on `fenmark` (6 steps, synthetic tokens). A third run and all
three runs of the old build exceeded a limit of 150 s, so there is no comparison.

- **101 steps of `fenmark`** at 788de73: limit 5.94 s, median 7.44 s (80%), 17,067 tokens/s, ratio 8.15, peak memory 531 to 999 MiB, and `verify` passes. Steps 11 to 17 took 10 to 14.5 s
  while a compiler ran on three of the machine's cores, which gave a p99 / median of 1.90, and another build ran during the last 7. Steps 20 to 94 had the machine to themselves: 5.4 to 9.4 s,
  median 7.46 s. They drifted slowly, as PyTorch's steps did on this host; against the median of its 11 neighbours, no step exceeded 1.21.
- **Straggler.** One of stage 5's replicas dropped to 30% in step 6. Steps 6 to 10 took 11.5, 10.2, 9.5, 9.8 and 10.7 s against a new limit of 9.5 s: 93% in the next step, and 94% over
  the last four. The simulator gives 93 to 94%. The audits and the network thread account for the rest.
- **Delay.** The simulator gives 91%, and 93.6% without audits, so 95% would also need a second core for the network thread. Two steps in flight can exceed the activation budget.
- **Memory over 220 steps** (one `fenmark` layer on two replicas, between an embedding stage and a head stage): the two full workers peaked at 928 and 944 MiB by step 3, 950 and 962 by
  step 83, and 951 and 963 at the end. The head's replicas, which seldom fill their slots, rose in jumps to 774 and 814. That run shared its cores at low priority, so its step times say nothing about p99.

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
