# From 24 to 1,000 workers

The first four sections describe the first design and its runs on 100 and 400 machines; the following ones, the redesign; the last, the pool scheduler.

## What had to change before any run

| problem, by arithmetic | options | choice |
| --- | --- | --- |
| With 1,600 microbatches a step moves 5.9 GB across its boundaries, and the links carry about 1.2 GB in that time. Stages that size their sites' shares independently disagree by a few percent, and moves that ignore sites add more. | Price link time in the cost model, from measured rates; let shares differ by a fixed count; give each site the same microbatches in all stages | The last (*lanes*): the simplest. Stage 0's leader sets the shares, so that stages cannot disagree. |
| A progress report has six sets of M / 8 bytes per step: 9 kB at 4,000 microbatches | Lists of indices; bitmaps; whichever is shorter | Whichever is shorter. |
| With 64 microbatches, more replicas only deepen the reduction | Cap the contributors; use one site | Both, with the standbys in a tree of their own. |

## Floods

In the simulator, each of 100 workers sent 105 kB/s of control traffic (median). Every data session that opened or closed changed two
link-state records, and each change reached every worker twelve times. Advertising only the sessions that the overlay needs gave 20 kB/s.

## Real machines

One-core virtual machines in three sites, 200 Mbit/s, a third at half speed, every stage in every site. The hosts were shared, and got
slower as the cluster grew: a microbatch took about 0.24 s on a full-speed worker of the 24, 0.3 s of the 100, and 0.5 s of the 400, and a
worker's speed varied by 2x within a minute. Goodput per nominal speed mostly measures that, so the useful figure is the step against
the slowest stage's measured capacity.

| workers | microbatches | step, s | capacity / step | tokens/s | per unit of nominal speed |
| --- | --- | --- | --- | --- | --- |
| 24 (`baseline`, stages inside sites) | 64 | 10.4 | 82% | 12,400 | 620 |
| 100 | 400 | 21 | about 65%, from busy time | 39,300 | 470 |
| 400 | 2,400 | 50.7, 50.6, 38.9 | about 60% | 105,000 | 315 |
| 400 | 64 | 13.7, 9.6, then 6.6 to 7.8 | | 19,400 | |

The target at 400 is 80% of the 24-worker run. The result is 51% by nominal speed and about 73% by measured speed: a miss.

- **Strict lanes lose the most.** In the traced step one site's lane ended about 15 s after the other two, because its hosts had slowed
  after the shares were set, and no microbatch may leave its site. The links were far from full (about 50 MB of activations and 60 MB of sums per step in each direction).
  Next: allow moves between lanes up to a byte budget, in all stages at once.
- **Control traffic still grows.** Links from the leaders' site carried 3.6 MB/s of it. Speeds fluctuated, so plans changed in every
  round, and each change resends a replica's whole orders. Orders and reports are now batched 4 and 2.7 times longer; that was not measured on real machines. Next: send
  routes per step and only when they change, and lead each site's replicas from inside the site.
- **Sessions still grow.** A worker had a median of 64 sessions and at most 224. Every new deal shifts all intervals, and an unused
  session stays for 20 s. The maximum is not bounded by design either: a leader talks to every replica of its stage and to every holder of its checkpoints.
- **Start.** The first commit came 17 s after the last start with 64 microbatches, and 85 s with 2,400, whose step alone takes 50 s.
- Peak memory was 0.85 GiB (median) and 0.97 GiB at most, including the mapped corpus.

## Faults at 400 workers

With 800 microbatches a step took 19 to 21 s. Killing 40 workers during step 4 and starting 40 empty ones 15 s later gave commit gaps of 21.3, 31.9 and 18.3 s.
Then all workers of one site were frozen during step 7. After 34 s the other 266 had recomputed its share and were saving the step. The
machines were released before the commit was observed, so that gap is unknown.

The six commits of that run, and the first three of the run with 2,400 microbatches, have the digests of `farpipe train`; the
reference for the fourth was not computed.

## Making the simulator show it

The old scale scenario had constant speeds, so plans hardly changed and it hid most of the growth. With speeds that fluctuate by 30% it
showed what the real machines had, and one thing more. All figures from here on are simulated, one seed each, unless they say otherwise.

| before the redesign | 24 | 100 | 200 | 400 |
| --- | --- | --- | --- | --- |
| Step, s | 5.39 | 6.16 | 6.35 | 6.60 |
| Sessions, median / maximum | 15 / 23 | 24 / 50 | 23 / 92 | 29 / 189 |
| Control kB/s, median / maximum | 11 / 18 | 30 / 144 | 40 / 340 | 47 / 720 |
| Step with 64 microbatches, s | 6.01 | 4.30 | 3.90 | **53** |

## Control traffic and sessions

| option | result |
| --- | --- |
| A leader per site, or per group of replicas | Not built. Sites only divide the growth by three. Groups of bounded size would remove it, but plans, audits and receipts would all need a second level, to save a leader 0.1 MB/s at 1,000 workers |
| Routes per step, sent on change | Replaced by the next row, which needs no acknowledgements per field and covers every message |
| Each level-triggered message compressed against its previous value | Built, with zstd's dictionaries. A receiver without the base refuses it and gets the whole |
| Reports and orders along the reduction tree | Built, as source routes, so that differing views cannot form a loop |
| Shortcut rings over the whole cluster | Rejected by arithmetic: each record would cross each link about 440 times at 1,000 workers, 80 MB when a tenth dies. The shortcuts stay inside a site |
| Repair of the membership by snapshots | During a start, digests differ for seconds, so every session exchanged the whole table. Now one list of checksums at a time |
| Deals that start from the previous step's | Not needed. The guess that shifting intervals pile up sessions was wrong: the median stayed at 23 to 29, and the maximum was the leader's |

The built changes landed together. At 400 workers they took the maximum of the sessions from 189 to 40, control traffic from 47 / 720 to
5 / 39 kB/s, and that of the busiest link from 494 to 41 kB/s, with the same step (6.69 s). Only the tree affects the sessions.

Cheap reports allowed shorter batching: 2 ms per replica instead of 8 and 4 took the step at 240 workers from 6.56 to 6.24 s, and a
leader's traffic from 31 to 44 kB/s. At 1,000 workers, 100 ms instead of 250 gave 6.27 s instead of 7.06 (89 to 138 kB/s), so it is now 1 ms. A tolerance of 0.5% instead of 2% for the sites' shares gained nothing, and so did lanes from 2
replicas per site (72 workers: 5.49 s against 5.12; 100: 5.56 against 5.67).

## The collapse with 64 microbatches

See [standbys.md](standbys.md).

## Moves between lanes

The step in which one site drops to half speed, at 200 workers, where 6.2 s is normal:

| option | step, s |
| --- | --- |
| Strict lanes | 8.4 |
| Each stage moves by itself, within a budget of bytes | Not built: the 270 moves that 1,000 workers need would cross the links 7,500 times, and these carry 2,900 messages per step |
| Stage 0 moves what it has not begun, and all stages follow | 9.2 (at 240 workers, where strict lanes took 8.7) |
| It also moves what awaits its gradient, and nothing near the end of the step | 6.5 |

The first attempt failed because stage 0 has begun most of its microbatches before a slowdown can be measured, and the few late moves
each added a whole pass through the pipeline. Repeating the forward tasks in the new site is cheaper than any crossing. The thresholds
hardly matter (6.5 to 6.8 s), and steps without a slowdown are unchanged. The budget is a quarter of the step's microbatches.

## Sums between sites

With lanes, all stages finish together and the exchange of their sums took 2.6 of 6.3 s. Sending them to one site per stage, which returns
the total, moves four sums instead of six: 6.25 to 5.48 s at 240 workers, and 6.05 to 5.53 at 100. At 24 it was 5.31 against 5.40, so small
stages still exchange.

## Starting

A launch of 300 processes ran the link proxy out of its 20,000 descriptors, and the simulator spent minutes on the first second. The
first replicas took the whole step, each later one changed the deal, and every worker dialed every record that arrived ahead of those
that connect it. Now the first step waits until workers stop joining, a stage that still grows deals again by lanes, and a large
partition dials no more in all than one of 32 workers.

## CPU time

The guess that `Node::Advance` does too much on every event was half right. A reconciliation takes 60 to 150 microseconds, mostly cache
misses, and does not depend on the cluster's size; at about 25 per second that is under 0.5% of a core. What grew was the start
(snapshots, and a shortest-path search over strings), a replica's entries for microbatches that it had owned for a moment, and the
choice of auditors, which sorted the stage for each replica. A leader of 125 replicas took about 3% of a core with 250 ms of batching. Incremental
reconciliation was not built: it would only speed up the simulator, at the price of the rule that all actions follow from the latest values.

## Result

[docs/benchmarks.md](measurements-0.1.0.md#scale) has the current figures. At commit 2c215b8, on 96 machines, goodput per nominal speed was 82% of that of 24 of them, where the simulator
says 95% at 100. The slowest stage's measured work was 7.0 and 6.9 s, so the difference is in waiting; it was not traced. The steps took 9.4 and 11.5 s, and the gaps
after killing 10 workers, adding 10 and cutting off a site 12.3, 13.3 and 15.7 s.

The random scenarios reach the new paths, except the slower dialing and probably the start gate's limit of 30 s. In 1,500 seeds there were
1,520 moves between lanes, 11,189 refused deltas, 1,994 repeated deals and 1,455 routes with two or more waypoints. Of 20,000 seeds, two failed; both were fixed later:

| seed | failure | cause |
| --- | --- | --- |
| 8474 | No commit for 300 s, during a catch-up at 4 kB/s | The latency varies between 45 and 135 ms. The link's rate control appears to take that for a queue, and keeps its least window |
| 8099 | The check of `farpipe verify` reports a divergence; the commits are right | A correct worker's uncommitted state differs in a step in which a worker took part that is excluded later. Excusing every such state would also excuse a committed wrong gradient |

The first version of the new tests dropped the case that replaces a tenth of 100 workers at one instant, and gave another a longer step. A review
found both; they are restored and pass.

## 400 machines with the second design

The simulator promised 93% of the 24-worker goodput. The first run gave 79% by measured speed and 57% by nominal speed, with a step of 17.3 s.

One lane started every step 6 s late. The root of stage 1's tree in that site was chosen by its name, and it took 1.58 s per microbatch, where the other
replicas there took 0.33 to 0.94. It sent its four children 0.8 MB/s each. Moves between lanes then did what they were built for, and left that site 143
forward passes of the last stage against 366 and 364. The fault injection happened to kill that worker, and the next steps took 18.2, 16.0, 13.8 and 15.4 s; workers had also moved
to the last stage by then. The simulator cannot show this: its slow workers send at full speed.

| option | result |
| --- | --- |
| Sort each site's tree by speed | Not built: noise would rebuild the tree, and its sessions, in every step |
| Reduce-scatter and all-gather | Not built: every replica would then be on the critical path, the slowest too |
| **Swap slow inner nodes with leaves, once per step** | Simulated at 200 workers: 5.61 s against 5.54. On machines, see below |

The second run, with that change and on other machines, was worse: 19.9 s, 70% and 50%. Its late sums were between sites:

| seen in the traces | change |
| --- | --- |
| A 200 Mbit/s link was classed as slow, and totals passed a half-speed gateway at 1.7 MB/s for 9 s. That lane started 9.5 s late | A link that has had a large window needs 8 times the rounds to count as slow |
| A sum crossed at 0.5 to 0.8 MB/s for 4 s, while others crossed the same link at 4 MB/s. The stage's total was 5.5 s late | None. The cause is unknown |
| Nothing; found by reading. The next stage takes its codec from a site's first replica by name, which the swap could make a slow leaf | Placements list slow replicas last |

The tunnels of two or three machines were also reported as unresponsive. So the two runs do not measure the swap's gain, and the two later changes have run only
in the failed run on 1,000 machines ([joining.md](joining.md)).

The best step, 13.8 s, divides into 9.8 s of the last stage's tasks (7.9 s at its mean speed, without the audits' 6%), 0.5 s of draining, and 3.5 s from stage 0's last task to
the commit. A target of 80% by nominal speed means 12.3 s. More microbatches per replica would hide the sums, and were not tried.

With 64 microbatches, 400 machines took 9.3 and 8.8 s over steps 3 to 7, and 96 took 8.0. The first run's steps 8 and 9 took 5.8 and 5.0 s. All three sites
computed in the traced steps, so the runs ended before the leaders chose one site, if they would have.

## 24 and 96 machines with the pool scheduler

**On clusters with every stage in every site, the pool scheduler is slower than 0.1.0, although it computes in int8. This is not fixed.**

The method is that of [0.1.0](measurements-0.1.0.md#separate-machines): one-core AMD EPYC virtual machines with AVX-512 VNNI, on shared hosts, in three
sites, a third of each stage at half speed, and twice as many microbatches as workers. The links had 200 Mbit/s and round trips of 40, 65 and 90 ms, and, unlike
then, up to 4 ms of jitter and 0.1% loss each way, with an MTU of 1,500. All runs used the same machines, once each, for 1 to 3 minutes. All builds but 0.1.0
were compiled with `-O1` outside the numeric code, which handicaps their protocol and gateways by an unmeasured amount.

The table has the seconds between commits. The first figure counts from the last start; all workers started within 1.3 s.

| build | 24 workers | 96 workers | goodput per nominal speed at 96, from step 3 on |
| --- | --- | --- | --- |
| 0.1.0 (b6c7bb7) | 20.1, 10.5, 9.9, 9.5, 10.5 | 36.0, 17.4, 13.5, 13.3 | 74% |
| 39f69fa | 27.7, 26.6, over 25 | 33.7, 38.5, over 22 | |
| 09ef714, with the fixes of 700c654 | 25.6, 15.4, 14.0, 18.9 | 25.5, 22.0, 16.4, 22.9 | 84% |
| The same, with `runtime.rebalance_delay_ms = 0` | 19.9, 16.9, 15.6, 15.3 | 24.1, 17.3, 16.0, 12.4, 11.0 | 118% |
| A draft of 095683e | 34.5, 17.8 | 24.1, 17.7, 14.2, 17.3 | |
| 3462644, built just before its commit | 21.1, 30.2, over 20 | 21.7, 16.6, 15.3, 14.2, 18.0 | |

The higher percentages come from slow runs on 24 workers, and are no gain. Against the 24 workers of 0.1.0, the 96 of 3462644 reach 63%.
Every commit of the new builds, on every machine whose log was collected, equals that of `farpipe train` at 39f69fa. No reference was computed for 0.1.0.

| seen in the traces and in `status` | consequence |
| --- | --- |
| The 200 Mbit/s links were measured at 14 to 150 Mbit/s. Loss, the gateway's shared core and short samples are candidates; they were not separated | The solver probably overprices the exchange of sums. Every new build left one or two of the three sites without microbatches at 24 workers. At 3462644, one site computed all of steps 2 and 3, and step 4 used three again. Stricter thresholds for a standby (095683e, 3462644) did not prevent it |
| Step 1 of a small batch appears to be divided before all workers are ready, and microbatches do not move between sites | In the draft of 095683e, one worker computed nearly all 48 microbatches of the last stage |
| At 39f69fa, workers hosted up to 8 stages. At 09ef714, 96 workers ran about 180 updates per step instead of 96 | Peak memory was 1.7 GiB, against 1.0 without guests. The run of 3462644 had no guests and 1.1 GiB |
| At 3462644, all sites of the 96 computed, and tasks took 470 s per step in all | Workers were about 30% busy. The waiting was not traced |

Not tried: never making a site of small stages a standby, a run without loss, and a release build.

### Faults and a fixed batch

These ran only on the draft of 095683e. On 96 workers, steps 3 and 4 took 15.7 s on average.

| fault | longest commit gap, s | steps |
| --- | --- | --- |
| 10 workers killed | 18.7 | 1.2 |
| 10 empty workers joined 25 s later; all computed within 10 s | 17.4 | 1.1 |
| A computing site cut off, without the coordinator; both sides went on committing | 29.4 | 1.9 |

With 64 microbatches, 24 workers took 43.8 s for the first commit and had no second one 19 s later, so their step is unknown. 96 workers took 15.6, 13.7, 9.0 and 12.2 s,
and moved all work from two sites to the third between steps 3 and 4. For 0.1.0, on other machines and without loss, the steps were 12.2 and 8.0 s.

No run had more than 96 machines, or stages spread unevenly.
