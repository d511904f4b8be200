# From 24 to 400 machines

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

1,000 machines were not run: the run at 400 is not yet clean.
