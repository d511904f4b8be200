# Contributors, spares and reserves

## Problem

With 192 machines and 64 microbatches, a step took 3.66 s and the machines waited for 84% of it ([where the time goes](where-the-time-goes.md)). The solver minimized the busiest
worker's time, so it used 159 workers for about three microbatches each. Half-speed workers were 29% of the workers and 38% of the critical path's job time. Each contributor is
audited, so a third of the forward tasks were repetitions, and they ran on other contributors. All 192 workers updated and saved. With release 0.3.1, leaving out the half-speed workers had given 5.0 s instead of 6.2.

## The limit

| part, on Zen 5 cores | s |
| --- | --- |
| One microbatch's 17 tasks, and an update | 0.65 |
| Four one-way delays | 0.13 |
| One boundary's 16.8 MB over 200 Mbit/s; the four crossings overlap | 0.67 |
| Stage 0's sum of 5 MB, out and back at 100 MB/s | 0.1 |
| All | **1.55** |

The link passes a microbatch every 10 ms, and a microbatch takes a stage 85 ms. So about 8 fast workers per stage keep up, and no number of further ones shortens that term.

## Design

| part | rule | why |
| --- | --- | --- |
| Contributors (`contributor_selection.cc`) | A step is modelled as its bottleneck, a stage or a link, plus three terms per stage: 6% of its time for queues, 0.4 microbatches on its slowest contributor, and one microbatch for as many contributors as microbatches. Each stage takes its fastest workers as far as that pays | The weights are estimates, not fits. A stage with five or more microbatches per replica uses them all: with eight, the model cost 2% in one simulated run |
| Preference | A leader, the coordinator and a standby's host rank at 0.6 of their speed, and a present contributor at 1.15 | A leader was fast while it had no share, and slow with one, so it alternated |
| Spares | Replicas without a share run the audits, for up to half a step each. If one slows down by 1.4, its unstarted audits move | The samples and the quorum are unchanged |
| Moves | In a large stage, microbatches leave only an overloaded replica | One overloaded replica had let every other spread its work over the spares |
| Reserves (`reserve_planner.cc`) | Each site keeps the workers that could compute the whole stage, and a spare for every three. The others host nothing | A site must be able to continue alone at once |

Two forms of reserves were considered. A replica that gets no totals would need no change of membership, but its leader would still take reports from 125 replicas,
and batch them for 125 ms. A worker that hosts nothing costs one flooded record per change, and uses the code of withdrawals. Only that form was built.
The hosting solver still sees a reserve as a host of its home stage, so it adds no guests in its place.

## Measurements

`simulate --copies 8` has the task times of Zen 5 cores, machines of 0.65 to 1.3 times their nominal speed that fluctuate by 20%, and the protocol's CPU time. It has no slow start,
which was the largest cost on machines. Cells are for steps 7 to 14, by seed.

| each on top of the last | step, s | contributors (at half speed) | updates | gap after a tenth is lost, s |
| --- | --- | --- | --- | --- |
| Before | 2.29, 2.32, 2.27 | 167 (34) | 201 | 3.55, 3.54, 3.52 |
| Contributors | 2.16 | 129 (21) | 202 | 3.59 |
| Audits on spares | 2.18 | 129 (22) | 202 | 3.54 |
| Moves only from overloaded replicas | 2.10 | 117 (15) | 200 | 3.50 |
| Reserves | 2.12, 2.09, 2.10 | 102 (6) | 157 | 3.66, 3.58, 3.57 |
| The same on 1,008 workers | 1.96 | 112 (0) | 181 | 4.18 |
| 192 workers with gateways | 2.09 | 101 (6) | 156 | 3.65 |
| Each stage chooses its own count | 2.11 | 107 (6) | 158 | 3.41 |
| With the later changes of membership and sums | 2.09 | 106 (6) | 152 | 5.31 |

The gain is 8%, and single runs differ by 2%. Audits on spares gain nothing until the moves stop using the spares. Reserves gain nothing at 192 workers; they bound the work.
The peer timeout is 1.5 s of each gap; why the last row's is longer was not examined. Nor were steps 9 and 10, which take up to 2.46 s against about 2.03 s. In `FixedBatchTest`, the gap of 150 workers after the loss of a site is 1.4 to 1.9 steps, against its limit of 3.

On 192 separate Zen 3 machines, whose tasks take four times as long, the first version took 6.8 to 7.8 s per step, against 7.3 s in another run without it: **no gain that one run can show.**
Tasks and the update were 3.9 s of its critical path, queues 1.5 s and messages 1.3 s. That run showed the single deadline and the slow spare below.

## What went wrong

- **A worker that lost its share became a reserve at once,** while the running step still had that share. Its microbatches went to the spares, one each, which left the audits to the contributors.
  A worker now stays for three steps after its last share.
- **The queues' weight applied to the stages' mean,** so three stages used 61 contributors where eight used 100. It is now per stage.
- **A replica that falls behind reports no times,** so it kept its rank and blocked every dismissal. It is now replaced after four steps.
  It then could not leave either: the leader allowed it to drop the state of its last report, and it had always computed a further one.
- **A reserve that was timed again kept its old speed,** because its earlier samples outnumbered the new ones. It now forgets them while it is idle.
- **Reserves would have earned a lone replica unaudited steps.** A stage on one machine now waits for them, and they return without the coordinator.
- **All stages had one deadline,** that of the slowest. On the slow cores, stage 0 then used 9 of its 16 fast workers, and queued for 0.6 s at the end. Each stage now chooses within the bottleneck's time.
  A tolerance of 3% in that choice left out one half-speed worker of a stage that needed them all, and was removed.
- **One spare became five times slower** with three audits queued. The steps went on, but a commit was 8 s late.

## What stands in the way

The event model of [sequence chunks](sequence-chunks.md) has no audits, ideal links and a fixed 0.28 s for the sums and the update. It gives 1.87 s on 192 machines.

| change, by itself, in that model | step, s | why it was not built |
| --- | --- | --- |
| 8, 12, 16, 24 or 32 contributors per stage | 1.83, 1.86, 1.89, 2.01, 2.04 | The choice is flat below 16. With four times the task times: 5.03, 4.67, 4.75 and 5.12 |
| Links of 300 Mbit/s, as if a third of each boundary passed through the third site | 1.64 | It needs a second route in the gateway pool, and the model omits that route's delay |
| Four chunks per sequence | 1.47 | It changes the codec, the kernels and the protocol |
| All stages in one site: of 192 machines; of 1,000 | 1.63; 1.04 | Reserves would have to become guests of other sites' stages |

The reduction keeps its two levels. With six shards, a flat tree of 12 contributors would have each root send two whole totals instead of one, to save two hops of a few milliseconds.
That is arithmetic, and was not measured. Only the last contributor's sum is on the critical path, so reducing earlier gains nothing.

## The rules in 0.4.0

With few microbatches per replica, a step lasts about as long as one microbatch takes through all stages and links. A stage with more than eight replicas and fewer than five microbatches for each
therefore gives its microbatches to the fastest workers that keep up with the links and the other stages. Replicas without a share are **spares**: they run the
audits, and get the microbatches of a lost or slow replica.

In each site, `ReservePlanner` keeps the workers that could compute the whole stage, a spare for every three of them, and at least eight in all. The other workers of
the stage become **reserves** after four steps, and do not host it. A reserve returns when a replica is lost, falls behind or is 1.5 times slower, and every 64 steps one returns to be timed again.
