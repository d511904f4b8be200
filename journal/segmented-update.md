# Overlapping the update with the exchange of sums

## Problem

On 24 Zen 4 machines, `fenmark-1300m` took 51 s per step, and 46 s in the steps without an incident ([the run](separate-machines-0.4.md)). Its traces show:

| wait, s | cause |
| --- | --- |
| 4.3 to 9 before every update, on every worker | A replica sends and receives 350 to 470 MB, at about 85 MB/s while all do. One flow alone reached 100 to 200 MB/s. The cores were idle meanwhile, and the network during the update of 3.6 s (6 s on 4 threads) |
| 12, in one step of eight | A codec version waited behind a standby's total of 280 MB, which had the earlier deadline on the link |
| 0.5 per stage and step | A receiver decoded the codec version on one thread, while no other job could run |

The roofline: east and central each run 3 x 68 microbatches of 1.1 s and 8 updates on the equivalent of 7 fast machines, which is 36 s, and 38 s with two standbys and two guests.
The exchange uses 1.2 of 8 cores. So it can be hidden, but the step cannot fall below that without less CPU time.

## Options

| option | verdict |
| --- | --- |
| Send sums while the last weight gradients run, layer by layer | Not built. The early stages had no backlog: their last weight gradient ended 0.4 to 1.5 s after the last input gradient, and the last sum is as large as any |
| The first layer's forward pass before the last layer's update | Not built. The worker is busy with the update, and the later stages end theirs as late |
| Divide the update | Exists. Its directions are as large as the sums, so it loses on this network |
| Round the total to 8 bits, which halves the all-gather and a standby's traffic | Not built. The linear checksum could no longer verify the owner's additions, so one faulty machine could give all replicas the same wrong total |
| Keep the clipping per stage, and send the norms after the reduce-scatter | Not built. It hides only the all-gather, and needs shards of whole tensors and a further round |
| Speculate that nothing is clipped | Not built. It gains nothing in the steps that are clipped |
| **Clip per group of tensors, and exchange and apply the groups in turn** | Kept |

The clip scale enters the momentum before Newton-Schulz, so with one norm per stage no matrix can start before the whole total has arrived. A group has at least 8M
parameters: 12 or 13 per stage of the 1.3B job. A stage of under 16M is one group, and computes the same values as before. Stored runs keep one group.

## Design

- A group is a **segment** of the sum. Each has its own `SegmentReduction` on the same trees, and keys sort by segment, so the all-gather of one overlaps the reduce-scatter of the next.
- Segment 0 has the last tensors and the codec's terms, because the new state's size and the unfolding of the first layer need those.
- `SegmentedUpdate` applies one segment per job while the total is incomplete, so a merge that a peer awaits is delayed by one job at most. It then applies the rest at once.
  It starts again if a sum that it has used is replaced, and the last job refuses segments that come from different gradients. After a failure, the whole update follows.
- It holds the next state early, so it begins only with spare memory, and is the last thing that the memory budget reclaims.
- Such sums are always entropy-coded. Three real workers with one layer of width 2048 sent 11.1 bits per value for 24 microbatches; the 1.3B job had sent 14.5 for 64.
  Those are different runs, so the gain by itself is known only from the [small model](gradient-sums.md): 9%.
- The leader divides an update only if that gains more than the exchange takes, which a segmented update hides.

## Results

`simulate_job`, with this machine's profile scaled to the traces (tasks 2.9x, updates 1.65x), 650 Mbit/s inside a site and speeds that vary by 15%. It now saves
only the steps that the run would, with states of their real size. Means of steps 3 to 10, one per seed:

| build | seconds per step |
| --- | --- |
| Before, with the default guests and standbys; the machines had 46 to 50 without an incident | 47.7 |
| One group, without guests and standbys | 46.8, 46.9, 46.0 |
| **Segments, without guests and standbys** | **41.7, 43.9, 42.7** |
| Segments, with standbys but no guests | 42.5, 42.8, 42.9 |
| Segments, with guests and standbys that collect totals | 44.1 |
| Segments, with guests and [standbys that apply them](bug-A240-large-standbys.md): the default | 45.8, 43.5, 44.1 |

The simulator charges nothing for decoding a codec, and has the same size for a sum with and without entropy coding, so it shows neither gain.
It also queues all of a replica's segments at once, where a real connection has a window of 8 MB. Three real workers at width 2048 committed the digest of `farpipe train`.

So guests cost 2 s here, although they save a step from uneven machines. Charging the whole update in the shares, with a truer first estimate of it, gave 45.5, 45.2 and 45.4 s.
Charging each guest for its exchange gave 44.5, 44.2 and 44.3 ([the patch](patches/guest-exchange-cost.patch)), which is within the noise. Neither was kept.

## On machines

**The first run showed no gain:** 66, 59, 54, 54, 46, 45, 58 and 49 s on 24 Zen 4 machines, against a mean of 51 before on others. Stage 5 was slow until it had two guests, from step 3.
Its traces show two defects that the simulator cannot:

- **A machine that sends across a link is slow inside its site.** Its other flows, in both directions, fell from 50 to between 4 and 20 MB/s. A standby had subscribed in advance, so its first
  segments now left during the exchange, which took 10 to 16 s in several stages. A large stage's standby therefore asks for a total only once a replica has all of it.
- **Stages 0 and 3 divided their updates,** and so waited for the whole total. The leader now subtracts the overlap from a division's gain.

Where neither happened, the state followed the last weight gradient after 5 to 6 s, instead of 8 to 9. A codec version took 0.15 s to decode instead of 0.5.
`plan` predicted 33 s on one of those machines, which misses its target of 15%. It assumes 10 Gbit/s inside a site, and equal machines.

## The loss

Validation loss after 300 steps of 4,096 tokens, for two stages of three layers of width 128 at 8x, by seed:

| | one group per stage | groups of 20,000 parameters | difference |
| --- | --- | --- | --- |
| Muon | 3.8173, 3.8165, 3.8107 | 3.8227, 3.8170, 3.8194 | +0.14, +0.01, +0.23% |
| Muon at a rate of 0.16 instead of 0.02 | 4.4283, 4.3827, 4.3094 | 4.3719, 4.3624, 4.3270 | -1.3, -0.5, +0.4% |
| Muon at 0.04, with `clip_norm = 0.1` | 3.7942, 3.7961, 3.7668 | 3.7901, 3.8144, 3.7854 | -0.1, +0.5, +0.5% |
| AdamW, in its steep phase | 4.5474, 4.4889, 4.6365 | 4.4959, 4.4174, 4.7182 | -1.1, -1.6, +1.8% |

The mean of the nine pairs with Muon is 0.0%. At the default rate it is +0.13%, with one sign in all three seeds, so that may be real. No loss was measured at width 2048.

## What stands in the way

The workers of east and central are now busy for 37 to 42 of 44 simulated seconds, and west's for 28 to 35. West cannot take a part of a central stage, whose sums would need
10 s of the link each way. So the next gain must come from CPU time: the tasks run at 70% of the int8 peak, a forward task alone fills 7 of 8 threads, audits are 5%, and updates 13%.
An update also ends with two serial hashes of its 1.5 GB, which the state's format fixes.
