# What the protocol costs without a fault

This continues [event-loop.md](event-loop.md). The loop took 13% of the workers' CPU time on 96 machines without guests, against a target of 5%.

## Where the loop's time goes on 96 machines

Timers and counters in a temporary build, every stage in every site, no guests. Per worker and 10 s, which is about a step:

| | a replica | a leader of 12 | a leader of 48 (two stages) |
| --- | --- | --- | --- |
| The event loop, ms | 371 | 855 | 1,239 |
| Sockets, TLS and wake-ups, for 20 MB in each direction | 248 | 286 | 380 |
| Reconciliations | 181 of 0.39 ms | 178 of 0.31 ms | 166 of 0.30 ms |
| Leader rounds | | 470 of 0.9 ms | 190 of 3.2 ms |
| Frames received, besides about 840 heartbeats on 21 sessions (by arithmetic) | 496 | 1,180 | 3,018 |
| Subscriptions and assignments received | 97 and 30 | 86 and 25 | 123 and 39 |

The tasks of a step take 2.7 s of CPU time, so 5% would be 140 ms, and the transport alone takes more. The test network's tunnels take another 1.4 s of each core per 10 s.
The 400 subscriptions and 130 assignments of the earlier count were a result of guests: with 36 of them a replica still gets 231 and 77. Verifying a sum on arrival is 0.2% of the loop, so its second hash stays.
A leader's rounds take 4 to 6% of its core at either size, because their interval grows with the stage; making them incremental was not worth its risk.

| option | result | decision |
| --- | --- | --- |
| A heartbeat every 2 s, by `runtime.peer_timeout_ms = 12000`, as a bound | The loop took 340 ms per step against 390 to 448 in five runs, and the step 9.05 s against 9.5 to 10.6 | |
| Frequent heartbeats only on the ring's sessions | Not built. A worker with a data session would take a silent peer for reachable 1.5 s longer, and a cut between two workers would last 6 s | |
| Every 500 ms less four smoothed round trips, and at least every 250 ms; TLS keeps its buffers | No gain: 434 and 391 ms against 448 and 390. Probably the smoothed round trip of a quiet session is mostly the peer's delayed acknowledgement | Replaced |
| **The same with the least round trip** | 429 heartbeats per 10 s. The loop took 368 ms, in one run that also had the next row; with 48 replicas per stage, 356 against 365 ms | Kept |
| Subscribing to a step's messages only once the previous step's have arrived | Changes of subscriptions fell from 54 to 46 per 10 s, and the loop's time stayed (360 against 356 ms). Two scenarios failed in a build with it | Dropped |
| Higher `mmap` and trim thresholds and a larger thread cache for `malloc` | 381 against 411 ms, within the noise | Dropped |

## Many stages, again

Every worker searched the layout of every boundary, several times, which was a third of the CPU time at a start with 40 stages. Equal boundaries are now searched once:
8 steps of a tiny model under `launch` on 8 cores took 94, 75 and 68 s of CPU time with 40 stages before, and 64, 48 and 52 s after, alternating; 4 stages take 2.0 to 2.6 s.
That is 22 times instead of 35, and still not linear. Without guests, in two runs, the 8 steps take 14 times as long as with 4 stages, and each further step 15 times.
The rest has no single cause. A worker of 40 has up to 39 sessions instead of 3, each with gossip at every commit, and a round and a reconciliation every 100 ms of a step that takes longer.
Ticks that stop while a worker is idle would need every timeout of the protocol to report its deadline; that was not built.

## Guests on 96 machines

Every stage in every site, alternating, seconds per step. Guests shorten the wait for the last stage by 0.3 s, and lengthen the drain and the sums by more.

| | step | drain | repeated forward passes | the event loop |
| --- | --- | --- | --- | --- |
| With 19 to 21 guests | 9.79, 8.96 | 2.3, 1.8 | 14 to 15% | 14 to 15% |
| `runtime.rebalance_delay_ms = 0` | 9.02, 8.62 | 1.4, 1.3 | 8 to 9% | 12% |

The wrong guess was that the first step's times cause them: ignoring large changes until step 3 left 25 guests, and adding none before step 2 left 20.
In most steps the last microbatch had moved across sites, and each crossing of its gradient took 0.3 to 0.75 s.

## 24, 96 and 400 machines

`benchmarks/compare_builds.py configs/fenmark.toml --spread N` on one-core virtual machines of shared hosts, whose speeds differ up to threefold, with `fenmark`'s links, 4 ms of jitter,
0.1% loss and an MTU of 1,500. Cells are seconds per step from step 3, one per run.

| machines | ead3f77 | 2e933a2, 20 minutes older | 0.2.0 | gain, by medians | the event loop |
| --- | --- | --- | --- | --- | --- |
| 24 | 8.32, 8.18 | 8.70, 8.21, 7.81 | 16.6, 15.2 | 1.9x | 8.5% |
| 96 | 9.95 | 9.24, 9.43, 9.39 | 15.1, 18.4, 17.8 | 1.9x for the older build | 14% |
| 400 | 9.72, 10.79, 10.3 | | | | 13 to 16% |

At 96, the older build alternated with 0.2.0. At 24 it did too, but those runs ended before 0.2.0's third step; of 0.2.0's two longer runs, one lies between those of ead3f77.
The runs of ead3f77 at 24 and 96 took place while the other 306 machines were starting. At 400, the second run had `runtime.rebalance_delay_ms = 0`, the third is steps 3 to 5 of the run with faults,
and the first added no guests. They have 85, 77 and 80% of the 24 machines' goodput per unit of nominal speed.

| on 400 machines | result |
| --- | --- |
| First commit | 58.0, 56.8 and 55.1 s after the start. In the first run the slowest worker was ready after 26 s, and step 1 began at 32 s |
| 40 workers killed | A gap of 15.1 s, 1.5 steps |
| 40 empty ones added 35 s later | 24.6 s, 2.4 steps; the cause was not traced |
| The leaders' site cut off 38 s after that, by total loss on its links | 27.7 s, 2.7 steps, and then 15.5 s per step |
| Stages 0 to 3 absent from one site and 4 to 7 from another, 128 microbatches | 5.8 s per step, against 6.55 s on 96 machines with an earlier build; the first commit after 27 s |

Every commit of ead3f77 in these runs has the digest of `farpipe train`.
