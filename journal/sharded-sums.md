# Sums by reduce-scatter and all-gather

## Problem

With every stage in every site, one root per site received its site's sums, sent the result over each link and returned the total. On one-core machines
that root was the bottleneck of every step, and the links carried n - 1 sums per stage and site. In one site, up to five replicas sent their whole sums
to each other and to every standby. A prototype with shards took 96 machines from 10.6 to 9.9 s per step, but its orders listed every contributor to every replica.

## Options

| option | outcome |
| --- | --- |
| The prototype: every replica knows all contributors and all owners of shards | Orders are quadratic in a stage's replicas, an owner needs a session with its whole site, and each move changes every replica's orders |
| Ranges of blocks that split further at each level | Not built. Uneven groups misalign the ranges, so a sum would have to be sliced for each request |
| Trees with a rotated order for each shard | Not built. A replica would have a parent and a child for each shard |
| **One tree per shard, all on the same groups of up to five** | Kept. A node's logic is that of the single tree. With 126 replicas, none has more than 16 peers |
| Merging on the event loop, as the prototype did | Not kept. A shard of a 1.3B stage has over 10M values, which would block the protocol |
| Keeping the exchange of whole sums for up to five replicas in one site | Removed. `fenmark` on 24 machines took 12.95 and 12.29 s with it and 11.55 s without, one run. The sums took 0.41 and 0.43 against 0.44 s, and the event loop 18.6 and 16.8 against 15.5% of the CPU time |

A shard's owner in a group is the member with the fewest merges per unit of its share, so a machine at half speed gets half as many, and one at a tenth none.
Sites take turns as a shard's hub whatever their shares, because that keeps the links' loads equal; only a site under a third of the largest is skipped.

## Control traffic

The first version failed the scale test. Simulated, 162 workers in two stages, bytes per second:

| each on top of the last | median worker | leader (limit 81,000) |
| --- | --- | --- |
| 12 shards, ordered and requested for every planned step | 20,800 | 107,400 |
| Requested only once the replica can start the step | 13,400 | 92,800 |
| Ordered only then | 13,300 | 88,900 |
| zstd level 3 for deltas and bundles, instead of 1 | 13,300 | 86,100 |
| Level 5 | 13,200 | 80,000, and 84,600 after unrelated changes |
| 32-bit checksums of delta bases, no probes on an open session, and the new coordinator | 12,700 | 78,100 |

| shards, with the new coordinator | 3 | **6** | 12 |
| --- | --- | --- | --- |
| Median worker; 4,700 with one tree | 6,600 | 7,900 | 11,500 |
| Leader | 57,200 | 64,800 | 74,300 |

Twelve shards divide evenly among three sites of four machines, which six do not. Their gain on real machines was never measured, and their cost in control traffic was, so six remain.
In the simulator a shard's header of about 150 bytes is scaled like its payload, which overstates it: 12 headers were 20 to 40% of a sum.

## What shards could get wrong

- **Shards of different plans.** Each shard is named by its microbatches, so two plans can supply the shards of one total, and only shard 0 names the audited samples.
  A faulty worker that contributed under one plan would then escape its audit. Every shard carries the digest of its gradients, and a total whose shards differ is refused.
  Naming shards by their contributors would also do, but would change every replica's orders with each move.
- **A wrong addition.** Replicas that each added all sums disagreed if one of them added wrongly. One owner now adds for all, so each sum carries the sum of its values,
  which a merge adds instead of computing, and the update checks. A replica that always adds wrongly stalls its stage with refusals; it is not yet excluded for that.
- **A change of members after the first total.** The leader then has the other replicas fetch the total from one that has it. On 96 machines a lagging guest left the plan, every
  replica discarded its shards, and stage 0 waited 7 s for whole totals to cross the links. A replica now keeps its shards and fetches only the missing ones.

## Measurements

Every stage in every site, one-core Zen 5 machines of shared hosts, `fenmark`'s links with 4 ms of jitter and 0.1% loss. Seconds per step from step 3, each from one run of 65 to 85 s.
The builds also differ in their schedulers, so no row shows the shards' gain alone; [link-scheduling.md](link-scheduling.md) has the one run that does.

| build | 24 machines | 96 machines |
| --- | --- | --- |
| 0.2.0 | 15.3 | 17.1, 16.9 |
| 12 shards, and whole totals after a change of members; 142 updates per step on 96 | | 15.9, 14.3 |
| 6 shards, kept after such a change; 63 and 134 updates per step | 12.2, 10.9 | 11.8 |
| The same without guests | 8.3, 9.2 | 10.4, 10.1 |

The exchange itself took 0.6 to 0.7 s on 24 machines and 1.3 to 1.5 s on 96 without guests, against 0.9 and 2.2 to 2.6 s in 0.2.0. The state of step 2 on 24 machines equals that of `farpipe train`.

### The final build

`benchmarks/compare_builds.py` on one-core Zen 5 virtual machines of shared hosts, at an MTU of 1,500, with `fenmark`'s links, 4 ms of jitter and 0.1% loss.
Every stage is in every site, a third of the workers run at half speed, and a step has two microbatches per worker. Runs of 70 or 75 s alternate between 0.3.0 and 0.2.0;
0.1.0 ran just before them. Cells are seconds per step from step 3, one per run. A run of 0.2.0 or 0.1.0 has only one or two such steps.

| machines | 0.3.0 | 0.2.0 | 0.1.0 | gain over 0.2.0, by medians | target |
| --- | --- | --- | --- | --- | --- |
| 24 | 8.6, 7.3, 7.7 | 12.5, 12.4, 14.0 | 10.9 | 1.6x | 2x |
| 96 | 13.1, 10.4, 10.8 | 13.5, 14.0, and one run whose last step, the second, took 21.9 | 14.9, 15.4 | 1.3x | 2.3x |

| 0.3.0 | event loop | repeated forward passes | updates per step | sums, s | busy, s |
| --- | --- | --- | --- | --- | --- |
| 24 machines | 7.8 to 8.1% (0.2.0: 13%) | 6.5 to 6.9% | 24 | 0.6 to 0.8 | 4.2 to 4.7 |
| 96 machines | 16 to 18% (0.2.0: 15%) | 15 to 18% | 122 to 134 | 1.4 to 1.9 | 5.4 to 5.8 |

The digest of step 2 equals that of `farpipe train` at both sizes. On 96 machines the coordinator adds 26 to 38 guests; an earlier build took 10.4 and 10.1 s without guests, and 11.8 s with them.

`fenmark-linkbound` on 24 of the same machines took 17.4 s from step 2, in one run. An hour earlier, builds with the same links took 16.5, 17.3 and 16.5 s,
alternating with 18.2 and 18.4 s for 0.2.0 and 19.0 s for 0.1.0.

## Stages of 50 replicas

Two stages of 48 replicas on 96 machines have the trees of a cluster of 400. The sums were the only phase that grew: 2.2 to 2.3 s, against 1.1 to 1.4 s with 12 replicas.
The traces showed two causes. The roots of the sites followed the shares, so they changed in every step, and most shards crossed their link on a new connection.
And each level of a site's tree stored a total's shard before it sent it to four children, which took 0.25 s.

| a shard of 1.8 MB, median s | 40 ms round trip | 65 ms | 90 ms |
| --- | --- | --- | --- |
| On a new connection | 0.52 | 0.71 | 0.97 |
| On one that the previous step used | 0.20 | 0.17 | 0.27 |

| each on top of the last that was kept, one run each | sums, s | step, s | shards on a new connection |
| --- | --- | --- | --- |
| Before | 2.33, 2.22 | 9.22, 8.55 | 78% |
| **A total is passed on while it arrives** | 2.22, 2.24 | 8.03, 8.20 | 85% |
| Weights rounded to three levels; dropped | 2.51 | 8.92 | 90% |
| **The leader remembers the roots, and a root's weight counts four times** | 1.33 | 6.91 | 19% |

Rounding failed because one member that changes its level changes the greedy choice for all later shards. The column "sums" ends at the median replica's update, and shows no gain from passing a total on early;
the step also waits for the leaves, but its difference is within the noise. With 12 replicas per stage and no guests, remembering the roots took the sums from 1.43 to 0.98 s, and the step from 9.58 to 8.72 s.

A total that is passed on early is not verified yet, so a damaged one reaches the subtree, whose replicas each refuse it and ask again.
If the relay's own transfer starts again, its subscribers do too, because another copy may have another encoding.
