# More machines than the batch needs

With 64 microbatches, adding machines must never make a step slower. All figures are simulated, with eight stages in three sites and one seed,
unless they say otherwise. [docs/benchmarks.md](measurements-0.1.0.md#a-fixed-batch) has the result.

## The limit

A total takes 9.4 MB of a link. Three lanes move 32 sums over 6 link directions, on the critical path. One computing site must send 16 totals to the
other two. If those pass them on to each other, a link carries 4, which takes 1.5 s and overlaps the next step. The tasks of one site take about 1.8 s at
400 workers. So the step should be 1.8 s, and 1.5 s in a larger cluster.

## Two earlier attempts

At first the standby sites fell two steps behind and left the reduction tree, and each of their replicas fetched each total across the link: the step
took 55 s. One requester per site, with a tree below it, gave 3.5 s. A root that keeps its source when the tree times out took 1,000 workers from 3.6 to 3.25 s.
A chain of the standby sites inside the tree should have halved the links' load, and changed nothing.

That left 3.17 s at 200 workers, 3.39 at 400 and 3.62 at 1,000. Those figures were means of four early steps and flattered the design: steps 7 to 18 took 4.10 s at 400
workers, 3.82 at 600 and 3.93 at 1,000.

## The cause

Bytes per link and kind, and a trace of each stage's updates per site, showed one cause with two effects. A standby site is always one or two steps behind,
since the second link in its chain starts when the first has finished. The protocol took that lag for a fault.

| effect | seen at 400 workers |
| --- | --- |
| The lagging replicas were not current, so they left the tree, and catch-up fetched each total from the computing site, often after a cancelled transfer | 125 MB per step on the two links out of that site, instead of 38; 3 to 5 MB between the standby sites |
| They also left the capacities. Without equal sites in all stages the leaders gave up lanes, and pooled whichever replicas were current | 4 to 6 MB of activations per step on those links, and commit gaps from 0.4 to 8.8 s |

Wrong guesses: the leader's batching (125 ms at 1,000 workers), audits, and the commit's wait for a second site. They lengthen the time to a commit, and
the two steps that updates may run ahead hide them. The step at 1,000 workers is now within 10% of the links' limit with all three unchanged.

## Options

| option | result |
| --- | --- |
| Commit without the standby sites | Rejected: it breaks the rule that one copy is in a second site |
| Send standbys a state every few steps | Rejected by arithmetic: a state is 5 totals, and a takeover would start that many steps back |
| Always use three lanes | Monotonic, but 3.09 s at 400 workers instead of 1.83 |
| Keep the standby sites in the tree, with longer deadlines | Not built. A plan ends with its step's commit, which precedes the second site's transfer |
| **Standby sites leave the plan; catch-up passes totals along a ring; the choice of the site ignores the others' capacities** | 1.84 s at 400 workers and 1.58 at 1,000. Each used link carries 40 MB per step |

The three parts were built and measured together. The ring needs no knowledge of the computing site: a site asks its predecessor, and the direction alternates with the
stage. It skips a predecessor that lags further than the requester. Its cost is that the slower link out of the computing site bounds the step, as it bounds lanes.

## When one site is better

The fixed rule, a replica for every 4 microbatches, was right only for these task times and links. Both modes were forced:

| workers | tasks | sums | lanes, s | one site, s | estimated gain of lanes, s | measured exchange with lanes, s |
| --- | --- | --- | --- | --- | --- | --- |
| 400 | 1x | 1x | 3.09 | 1.83 | 0.40 | 1.49 |
| 400 | 2.7x | 1x | 4.84 | 4.85 | 1.05 | 1.18 |
| 400 | 4x | 1x | 6.42 | 6.99 | 1.53 | 1.03 |
| 400 | 1x | 0.2x | 1.63 | 1.76 | 0.42 | 0.20 |
| 600 | 4x | 1x | 5.93 | 6.38 | 0.98 | 1.20 |

Stage 0's leader now measures the exchange, and compares it with the microbatches' time in one site less that in all. The first four rows agreed with that
comparison, and the fifth did not: it made 600 workers slower than 400 (6.65 s against 6.38). There the true gain is 1.6 times the estimate. Lanes have more replicas than
microbatches and drop their slow ones, while one site must use them. The estimate is therefore multiplied by 1.6. Erring towards lanes is safe, because lanes alone are
monotonic. A leader starts with lanes, until it has three measurements. `farpipe plan` takes the exchange time from its simulation ([planner.md](planner.md#large-clusters)).

## Takeover

When the computing site loses power, the next commit needs the peer timeout (1.5 s), one step's tasks (1.7 s), eight sums on the one remaining link (2.9 s) and an update and a
save (0.5 s). The measured 6.2 to 6.5 s are that sum. They are 3.6 to 4.0 of the earlier steps, because those are so short, and 1.6 of the steps that follow. Only a commit
without a copy in the second site would be faster. Before these changes the gap was 9.3 to 11.7 s at 400 to 1,000 workers.

One seed at 150 workers took 12.0 s. The new leader had seen only part of the step, so its deadline for the tree cancelled a sum that had nearly arrived. Twice the wait gave 8.5 s.

72 real processes with a tiny model, two stages and 36 microbatches chose one site after four steps, and kept the digests of `farpipe train` through kills, joins and the
isolation of that site (a gap of 1.7 s). The simulated sums are so small, before their scaling, that the links' arbiter hardly orders them; real links serve the earliest step first.

## Moves between stages

With the last stage twice as slow, 400 workers and 800 microbatches, no worker moved in 165 s, although the delay is 60 s. Each leader timed the imbalance only while its own stage was
the fastest, and among seven equal stages that changes with every sample. Even without noise the rule allowed one move per minute, where dozens were needed.

`ALastingBottleneckGetsAnotherWorker` had failed on one commit. Rebuilding that tree reproduced it for one seed of six: a second worker moved 2 s after the first. The donor restarted its
delay only if it saw that the leaver had vanished. If the leaver merely stopped being current first, the next replica took its role at once; the code has no other path to a second move without the delay.

| option | result |
| --- | --- |
| Every donor decides for itself from smoothed speeds | Not built: equal donors would both move a worker, or neither |
| **Stage 0's leader names the workers, from each stage's slowest quarter** | 39 moves at 85 s, 14 at 161 s, 6 more by 368 s; the last stage grew from 50 to 107 replicas and never shrank. The step went from 7.3 to 6.1 s, and no step after a move exceeded 7.0 s |

- A move's gain is uncertain: a stage may be slow because of its layers or its machines. Assuming the greater gain costs a second batch, and cannot overshoot.
- The old rule also moved a worker to whichever of several equal stages measured 1% slower, which gained nothing and used up the spare worker. A batch must now speed up the slowest stage by 3%.
- The first version gave up on a move after ten delays. A worker needs about four steps to leave, which can be longer, so the limit is in steps.

## A lag that does not shrink

After a healed partition, one stage's second site stayed 3 to 6 steps behind: it applied totals as fast as they were made, and the gate measured only the lag.
Closing the gate 9 steps after the catch-up began fixed that, but stopped a lone replica's commits after 9 steps, where the commit rule lets them go on for up to 16
while a joiner catches up. The gate therefore counts the second site's progress only behind a lone replica.
