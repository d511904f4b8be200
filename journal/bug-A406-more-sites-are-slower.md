# A406: three sites were slower than one of them alone

**Found by** the measurements on 498 one-core machines: 166 of one site took 0.8 s per step, and all 498 took 4.5 s. The model has 1.6M parameters in 8 stages, and 996 microbatches of 32 tokens.

## How it showed on de0b64d2

One run each on Zen 4 machines. Three sites took 1.24 s per step, and east alone 0.89 s. The factor of 5 and the 213 guests did not recur: the three sites had no guest.

| steps | computing | step, s | what bounded it |
| --- | --- | --- | --- |
| 2 to 7, 11 and 12 | All sites | 1.3 to 3.6 | Coordination: a replica's tasks take 20 to 60 ms of a step |
| 8 to 10, and from 13 | West | About 1.1 | The commit, 0.5 to 3.4 s after the computing site's last update |

## Causes

1. **The second site got its totals on new connections.** `CatchUpPlanner` named a sender only once a total existed, and took whichever replica had reported it first. The last stage's 1.6 MB
   crossed the link in 0.13 to 0.3 s from a sender that had sent the previous ones, and arrived after 1 to 3 s from a new one. The commit waits for that copy, and updates run only two steps ahead.
2. **Noise chose the site.** West is 90 ms from the leaders, which are in the first site by name.
3. **Two steps judged a choice,** and in a large stage those are the steps that open hundreds of sessions. So the coordinator went back. It could also lose a faster choice from its list,
   whose order follows the measured exchanges.
4. **One site was tried only if the exchanges of sums explained the overhead.** That of batched reports, moves and sessions was taken to be the same under every choice.
5. **Roles cost their workers the role.** A task of 0.4 ms is timed by the event loop, so a leader or a coordinator that computes looks four times slower than the median, and gets `has_slow_cpu`.
   A new leader plans on all sites until it has the shares, and a new coordinator forgets the choice and adds guests. This showed only once the leaders' site computed, and may be the original factor of 5.

## Fixes

| change | applies to |
| --- | --- |
| The first replica of the site after a computing one in the ring subscribes to the next two totals in advance, and keeps its sender | Stages with over 8 replicas |
| One site is tried if its computation alone would be 8% shorter than the step. It is the leaders' site, unless another saves a worthwhile part of the step | The same |
| A trial has two steps of transition and six measured ones, unless it has lost six steps' time. A choice that a disturbance ends is remembered by its usual step | The same |
| Every measured choice stays a candidate. A much slower one is retried so rarely that this loses about 4% of the time, but within 1,024 steps | All |
| A slow worker loses its roles only if a microbatch takes it 50 ms longer than the median worker. With short tasks, a machine that is really slow therefore keeps them | Stages with over 8 replicas |

The commit rule, and the replicas of each site, are unchanged.

## Measurements

`simulate --compare-sites` charges 0.15 ms per frame and 30 ms per MB, and its speeds fluctuate. With each round's real CPU time added, it gave 0.8 s for 166 workers, and on de0b64d2 the same changes of the choice
as the machines. It has no slow start, so it understates cause 1. Cells are one seed's steps 21 to 40. The scenario and the fixes changed between the columns, so the gain of each change by itself was not measured.

| workers per site, stages, microbatches, parameters per stage | before: three sites; central alone, s | with a version of the fixes, s |
| --- | --- | --- |
| 24, 2, 64, 0.2M | 0.47; 0.14 | 0.20; 0.13 |
| 42, 2, 996, 0.2M | 0.52; 0.37 | 0.37; 0.37 |
| 16, 4, 64, 1M | 0.68; 0.66 | 0.66; 0.68 |

On 486 Zen 5 machines, a build without the last fix was **worse** than de0b64d2: 1.79 s against 0.81 s for one site. The second site was about 0.3 s behind, and central alone computed
steps 10 to 17 in 1.05 s each. Then the roles changed dozens of times in 40 s, the guests grew to 56, and steps took up to 4.6 s. The final build took 1.03 s on 498 Zen 3 machines, against 1.21 s for east alone ([the runs](where-the-time-goes.md#498-machines)).

**Tests:** `SiteTrialTest` and `SiteChoiceTest`. With long round trips, three sites take 1.08 times as long as the best one, and 1.55 times without the fixes; with slow links, 1.11 and 1.28.

## What failed

- **Reserves for all but eight replicas of a standby site** ([patch](patches/small-standby-sites.patch)) would shorten the batching of reports from 62 to 37 ms. But the late replicas are then no majority,
  so `LagMeter` withdrew them, and with them the second site's copies. `FixedBatchTest`'s step rose from 1.64 to 2.27 s.
- **Charging guests beside standby sites as if the computing site were alone.** One site alone has 30 to 50 guests. In the run on 486 machines, steps rose from 1.2 to over 2 s as they came, and it was undone.
- **Trying any single site that looks faster.** A computing site's tasks share their core with the protocol, so every standby site looks faster than it. The choice went round all sites.
- **Trying an unmeasured choice of as many exchanges.** Without measured exchanges, two sites looked free, and took 6 s per step instead of 1.7.
- **Ignoring changes of a large stage's work,** which a few guests fit. A slow last stage then got too few guests.
- **The solver's own time** was a wrong guess: 5 ms per round at 498 workers.
- **The `straggler` alerts** (15, against 1 in one site) were left alone. On the machines that were examined, an update of 5 ms did take 20 to 200 ms again and again, also on idle standbys.

## Open

Two shapes missed the factor of 1.2 over steps 13 to 32. Since the [fixes of A541](bug-A541-limits-that-held-by-their-seeds.md), the first gives 1.07 with its seed. The second gives 1.65,
and is an expected failure in `SmallSiteChoiceTest`.

| `simulate --compare-sites` | three sites; the best alone, s | probable cause |
| --- | --- | --- |
| `28 --stages 2 --microbatches 320 --parameters 3e5 --seed 11` | 0.40; 0.32 | The best site is not the leaders', and reports are batched for all 42 replicas |
| `8 --stages 4 --microbatches 24 --parameters 2e6 --seed 14` | 1.10; 0.73 | A stage of 6 replicas has no ring, no subscription in advance and short trials. One core sends each total twice |

In the computing site, moves repeated 3 to 10% of the forward tasks. A move opens sessions and waits for batched reports, whereas `kMinGainUs` is 20 ms. No higher limit was tried.

A step that is shorter than half the time to a commit in a second site cannot meet the factor, as the first row of the measurements shows.
