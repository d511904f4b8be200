# Continuing without a site

## The problem

A stage whose replicas were all unreachable stalled the run until an operator added a worker (A201), which then replayed from the last mirrored snapshot.
With a tiny model on 16 workers and one site cut off after step 150, release 0.3.1 stalled for the 74 s observed. Replacements that started after 20 s gave a gap of 46 s and
replayed 50 steps. One more replica per stage in a second site gave 3.0 s, but needs spare machines.

## What a standby is

| option | result |
| --- | --- |
| A guest replica without a share (the first prototype) | Took over in 2.2 s, and cost `fenmark` 1.7%. As a replica it is a second site to the commit rule, so commits waited for its link: steps took 1.5 to 2.7 times as long where the totals did not fit |
| A flag on a replica | Not built. Elections, audit quorums, the second-site rule and the status would each need an exception |
| **A separate list, `standby_stages`** | Nothing that counts replicas sees it. The leader feeds it through `CatchUpPlanner`, and a promotion keeps its state |

## Applying or collecting the totals

Simulated with `simulate --site-loss-costs`. The 1.3B job's costs are estimates: 1.7 s per microbatch and an update of 12 s in the first row, and 1.36 s and 10 s in the second.

| design | `fenmark` | 1.3B |
| --- | --- | --- |
| The standby applies each total, at the lowest priority | 1.7% and 2.9% (two seeds) | **8.9%** (93.3 s becomes 101.6): the update cannot be preempted, and its worker's microbatches wait |
| It collects the totals, and replaces them by each committed state | Not tried: its states would add 75% to its traffic, on links that are a quarter full | **0.9%** |
| Only mirrors of the saved steps | | Not simulated. A replay of up to 12 steps on two thirds of the machines takes 18 steps' time |

So a commit interval of 4 to 16 selects the second design. A takeover then applies up to 13 updates first. Without a commit ahead of the interval, the next one could be 15 steps' time away,
so `TakeoverTimer` has the first new step saved.

Collecting was later deleted: it overloaded the real links, and [segments](bug-A240-large-standbys.md) made applying cheap.

## Wrong guesses

- **"A promoted standby keeps its totals."** If the last total had not arrived, the leader found no way to the base step, and told it to drop all of them. The 1.3B job then replayed 12 steps, and
  resumed after 22 steps' time. A replica that has no state to load now keeps its totals, and the other stages keep the state before the agreed one in memory.
- **"The side that is cut off may take over as early as the other."** After an outage of 15 s, its stale guests fetched 16 states at once, and the outage cost 21 s, against 14.7 s for a stall.
  Now less than half of the workers wait four times as long, a site that returns fetches each state once, and new standbys wait for it: outages of 5, 15 and 30 s cost 4.8, 13.9 and 15.8 s.
- **"A link with spare time can carry a standby."** On links of 25 to 50 Mbit/s, whose gateways give background traffic half of the rate, a step of 2.1 s took 2.8 s. The slow first steps had made the links look idle.
  The budget now also bounds the overlap with activations, and distrusts the first 8 measured steps.
- **"A replay should always wait for `replay_delay_ms`."** One step that a second site lacked cost 10 s. A replay of a few steps now starts at once.
- **"A standby should wait until its step is agreed, so as not to delay its worker's own update."** `fenmark` took 4.25 s against 4.21 s, and two sites 2.27 s against 2.26 s.
  Charging the update to the worker's speed in the shares gave 2.25 s.
- **"A lone survivor is as unaudited as any lone replica."** An independent test cut off one of six machines, which then computed wrongly (H220). It took over every stage and committed wrong steps, and when it returned,
  all workers exited on the conflicting histories. Less than half of the known machines now stall unless they can put every stage on two, and so does a lone machine that has not seen every stage.
  Without the rule for minorities, 2 of 64 seeds of `simulate --lost-sites` commit a wrong step.
- **"A side with a leader for every stage is the one that advances."** `fork` assumed that, so a fork on a cut-off site at step 53 rolled the others back from step 276 (F222). It also looked for the token files
  only on workers of stage 0, and refused every fork after their loss (F221). The first fix missed a stalled side that holds copies of every stage (F228), so
  `--fork-at` is now needed whenever most workers, or all of a stage's own replicas, are absent.
- **"Totals cross a link in order."** A site that had just lost its share requested a sharded total only once it had the parent state, so four later totals took the link first, and a commit waited 11.7 s.
- **"The mirrored step costs nothing to publish."** Each change of it sent every replica a further assignment, also where all stages span sites and nothing needs it. Such a run no longer has one.
  That shifted the simulator's random stream too: at 150 workers, the gap of `FixedBatchTest` is 4.8 s or 8.0 s by that alone, so its bound of three steps holds for its seed, and not for every one.
- **"Any idle moment suits a standby's update."** It began in the short gaps between backward tasks, for which the earlier stages then waited. With two replicas per stage and 24 microbatches, a step took
  2.25 s, against 2.02 s without standbys, which left `AStageThatLosesItsSpareGetsAnother` 0.3% within its bound. Holding it back until the worker's microbatches are summed gave 2.18 to 2.24 s, and until its own
  update 2.18 s (three seeds each). The remaining 8% is unexplained. [That change](patches/standby-update-after-own-update.patch) is not applied, because its effect on the gap after a lost site is unmeasured.
- **"A standby may stay where it is."** On a worker that had slowed to 0.3, its update took 0.5 s of each step. It now moves within its site.

## When a takeover begins

Standbys repeat their stages' part of the step in progress, so they wait for half a step, which on `fenmark` is about `peer_timeout_ms`. Without standbys the survivors must drop their states, so
they wait for two steps, and first save the agreed one. If the site returns, the replay ends as soon as that is loaded.

A promoted standby may hold the next state already. As the stage's only replica it could commit that unaudited, so it issues no receipt for up to 10 s while a second machine can still be added.

## Results

Simulated, with one seed per figure. A gap runs from the loss of a site's power to the first commit of a step that had not been computed.

| | `fenmark` | 1.3B |
| --- | --- | --- |
| Gap after the loss of east, central, west, in steps' time | 2.2, 2.1, 1.9 | 2.6, 5.1, 2.9 |
| Goodput without that site | 67%, 69%, 75% | 55%, 59%, 53% |
| Goodput in the 10 steps after the site has caught up | 100 to 103% | 100 to 102% |
| One machine replaced every 10 steps | 99% | |

The first `fenmark` figures predate the changes under "Wrong guesses". The 1.3B job's tasks, sizes and latencies are simulated at a twentieth of their size, but its timeouts are not, which lengthens its gaps.

On real processes, a tiny model ran in 6 stages on 12 workers under `launch`, on 3 loaded cores, with round trips of 200 ms. Its steps took 0.54 s. With the central site cut off,
the gap was 2.5 s, of which `peer_timeout_ms` is 1.5. Steps then took 0.45 s, because they crossed fewer links, and 0.53 s after the site's return, with a longest gap of 1.1 s.

## The rules in 0.4.0

An automatic standby is no replica: it is in `WorkerInfo::standby_stages`, so no election, share, audit or commit counts it. `StandbyPlanner` places
the standbys so that the survivors of any site would be equally busy, within a budget for each link, and sets the interval of the mirrors for the other stages.
A standby subscribes to its stage's totals in advance, and applies them in idle time after its worker's own update, or in parts as they arrive if the stage is large.
The other stages keep the step from which the standbys and mirrors could continue.

Every worker's `TakeoverTimer` measures how long a stage has had no replica. The coordinator then promotes the standbys, or chooses guests, and the solver
adds as many hosts as the stage needs. The rest is an ordinary catch-up or replay.

A standby takes as much memory as a guest, one update per step of its worker's time, and 1.7 bytes per parameter and step of a link.

## Details that the manual omits

- A machine that reaches no other takes over only if it has seen every stage since its start. In a group of less than half of the workers, one of them must have seen it.
- A stage whose last workers have drained is taken over at once. A worker that has just started waits 30 s for a stage that it has not seen. If the lost workers return during a replay, it ends.
- The first step after a takeover commits at once, whatever the commit interval, because workers save up to four steps in a row. The last agreed step is also saved before a replay.
- While the returning site is incomplete, the guests give a stage back only once that site is no busier than theirs.
- A stage gets no standby if its totals would delay the activations on the link. A link without an entry in `cluster.links` counts as 100 Mbit/s until it is measured.
- A guest in a less busy site is a replica, so its stage waits for it. The standby stays until that guest is current. If the guest is a step behind when the
  other site is lost, the run continues from the last commit.
- Losing all replicas of a stage that has reserves costs what it would with new workers: a transfer from the standby, or a replay.

A replica withdraws by these rules:

| it withdraws | if | it tries again |
| --- | --- | --- |
| When a stage has spent two thirds of its time on waits of over 0.5 s for the link to its site, three times; or when one wait lasts 30 s and 10 steps | Two other machines host the stage, which gets a guest for that. At most half of its replicas are late | After 5 minutes and 64 steps, which double each time, up to 32 times as long |
| When three processes in a row have ended within two minutes, without finishing a microbatch | The same two machines. If no other has the memory, it stays, and commits wait for its audits | Once a process has lasted two minutes |

It returns at once if that condition ends, a stage has no replica, or its stage has a dispute. A stage that is left with one machine commits nothing until it has an auditor again.
Its site lags by up to `checkpoint.snapshot_every` steps plus those of one transfer, and by more if its link cannot carry every snapshot.
