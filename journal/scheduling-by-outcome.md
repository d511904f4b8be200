# Hosting, shares and moves that follow outcomes

This replaces the decisions of [solver.md](solver.md). "Machines" are 24 one-core virtual machines in three sites at an MTU of 1,500, with `fenmark`'s links,
4 ms of jitter and 0.1% loss, under `benchmarks/compare_builds.py`. Their hosts were shared: one task took 45 to 140 ms, and runs that differ by under 10% may be noise.

## Problem

| symptom in 0.2.0 | cause |
| --- | --- |
| Three healthy workers without a stage committed 0 to 25 steps a minute at `commit_every = 25` | Hosting was computed afresh from noisy speeds, and a worker dropped a stage whose newest state only it held |
| No start with one site short of memory; limits exceeded after a loss | Stages were divided among sites by worker counts alone |
| 38 to 46 updates per step instead of 24, and 16 to 28% more forward passes than a step has | Standing spare replicas, and speed estimates that followed the last few tasks |
| A site behind a slow link kept its share: 37 commits against 95 without it | Short samples of a link's rate were so poor that small clusters ignored them |

## Design

| decision | how | what it replaced |
| --- | --- | --- |
| Sites' stages | From who is present only: two laps through the stages that have no home worker, limited by memory and data | One lap by worker count |
| Hosting in a site | The present hosting, plus the replicas that meet a deadline, minus those that are not needed for it | Three candidate layouts, ranked by a predicted step |
| Leaving | The leader confirms that another replica holds the leaver's newest state | The coordinator's view, which could be a step old |
| Shares | Packing at the least deadline; equal site shares unless unequal ones pay | Weights iterated against a predicted step |
| Standby sites | The arrival of sums suggests a choice; the steps under it decide | Link samples and four thresholds |
| Moves across sites | Only from a replica with 1.4 times its planned work; later stages follow the earlier one | None |
| Speeds | A clipped mean of 48 samples of 100 ms; four outliers in a row replace it | Two moving averages |

The step prediction is now only in `plan`. Last-to-fast and `runtime.routing` are gone.

## What each choice gains

The simulator on `fenmark`, with static speeds of 0.6 to 1.1, drifts of 15%, stalls of up to 0.5 s and 40% jitter per task; means of three seeds and nine steps. One change per row.

| variant | step, s | further forward passes | replicas |
| --- | --- | --- | --- |
| Base: clipped mean of 48, moves for a gain of 4% | 5.84 | 6.7% | 28.2 |
| Home stages only | 6.64 | 5.7% | 24 |
| 15 samples, and a change after three | 5.93 | 9.0% | 29.9 |
| Moves for a gain of 10% (8% is kept) | 5.86 | 5.6% | 28.2 |
| Four times the penalty for moving a started microbatch | 5.93 | 6.8% | 28.0 |
| Further replicas for a gain of 15% instead of 8% | 5.84 | 6.9% | 28.0 |

Audits are 4.7 points of the further passes at 24 replicas. Without noise, home stages reach 78.6% of the site limit and guests 79.4%.

## On the machines

Seconds per step from step 3 on. The new builds also have faster kernels, direct connections and sharded sums, so only the first two rows compare the scheduler alone.

| run | step, s | updates | further forward passes |
| --- | --- | --- | --- |
| `fenmark`, home stages only (one run each) | 9.63 | 24 | 7.9% |
| The same build with guests | 8.83 | 29 | 9.0% |
| `fenmark`, alternating with the next row | 9.13, 8.78, 8.85 | 27 to 29 | 7.1 to 8.3% |
| 0.2.0 | 14.72, 15.65, 13.66 | 44 | 19 to 23% |
| Every stage in every site (one run each) | 8.15 | 24 | 6.4% |
| 0.2.0; 0.1.0 | 15.40; 10.71 | 24 | 6.8%; 10.9% |

The machines' speeds differ by a factor of two, so guests pay on `fenmark`, and their audits keep the further passes above 7%. Against a step of 8.79 s, s2a at 30% speed gave 8.76 s and the death of s5a 9.75 s.

Small layouts under `launch` on 8 cores; commits in about 20 s, two alternating runs:

| layout | now | 0.2.0 | 0.1.0 |
| --- | --- | --- | --- |
| A site behind a link of 40 Mbit/s; without that site | 99, 88; 104, 94 | 40 | 83, 84 |
| One site, steps of 45 ms | 440, 476 | 327, 294 | 466, 492 |
| The first worker of a second site at 10% speed, 30 s | 46, 26 | 48 | 28 |

## The time until a replay

A leader restarted `runtime.replay_delay_ms` whenever a summary was missing, and a new leader began at 0, so restarts less than 10 s apart put off a replay for ever. The time now adds up, and
passes to the next leader through the replicas' reports. After an interruption the state must be missing for a further 2 s, because a report may only be late.

## What failed

- **Adding the second host before the replicas that pay.** After the death of s2b, that built a chain of guests, along which started microbatches had to move: 1.38 steps for the step of the fault. The other order gives a star, and 1.18.
- **Independent moves by the leaders of stages on the same two workers.** Each corrected the whole imbalance, so microbatches went back and forth: 300 forward passes for 32, and a first step of 27 s instead of 9. Each leader now corrects its part.
- **Moves across sites for any gain.** A site that merely got its total late lost work in stage 0 alone, and 14% of the messages crossed a link. It is now 0 to 3%.
- **Accepting any gain for two steps after an addition.** With every stage in every site, noise then grew 24 replicas to 70 on the machines, and the step to 14.5 s. Any gain now counts only in the round of a large change,
  and a site with one worker per shared stage has no guests. A limit of two stages per worker left a straggler's site at 82%, and was removed.
- **A gain relative to the step alone.** With steps of 30 ms, guests cost 25% (`one_site`: 390 to 501 commits, and 599 to 613 with the further 20 ms).
- **A lower median of two steps** for a choice of standby sites. Commits come in bursts (2.6 s, then 0.6 s), so the selector went on trying other sites.
- **Comparing untried and measured choices of standby sites by their times alone.** An untried choice is charged with all unexplained overhead, so the selector returned to its first choice and stayed there. Trying
  a promising choice before a return changed one of 40 random clusters of the planner's test: 2.86 to 2.25 s a step, and 1.9 s once settled.
- **A leaver that keeps its microbatches until it needs the room itself.** If the only free slot lay at the end of a chain of moves, the missing stage was never hosted (2 of 17,000 seeds).
- **Making a slow last stage gain 10% from guests,** once sharded sums had shortened the step without guests from 4.12 to 3.46 s. With guests it was 3.22 s. More weight on late stages (3.25 to 3.28), less (3.23), last-to-fast (3.20 to 3.24)
  and free audits (3.18) did not help. Evening out the workers of the stages with slack gave 3.14, six shards instead of twelve 3.03 against 3.38, and counting half of an update 3.01.

## Open

- One intermediate build gave nearly all of each stage to one replica, in four of four runs on the machines (18 s per step). No log named a cause, and no other build did it. Two builds had run at once in its directory.
- A worker at 10% speed sometimes still halves the goodput (2 of 6 runs of the last layout). Once its site lags, catch-up passes the totals through the site's first replica, even a slow one,
  and commits wait for the second site. Skipping slow replicas in `SelectTotalSource` and `FindTotalHolder` removed that (2 of 3 further runs before, 0 of 4 after), and [a variant of it](rare-stalls.md#slow-recoveries) is merged, but was not measured on machines. The simulator does not reproduce it.
- The median worker's heap at a commit depends on how far the next step has got. From 54 to 162 workers it grows by 62 kB with no step in flight, and by 63 to 222 kB in the middle of one, where `scale_test` allows 97.
  A commit lags the first update by 0.31 and 0.83 s. Leader rounds 2, 4 and 16 times as often during that lag gave 100, 134 and 57 kB, the last with too much control traffic.
- At a start of 240 workers the leader has 85 sessions; 0.1.0's limit was 80.
- `plan` still uses a formula, and agrees with the simulator within 30%, not 15%. The cluster (72, 32, 0.03) is 33% off and stays out of the test. The simulator has no time for the protocol itself, so it shows guests as cheaper than they are. Both [changed later](simulated-cpu-time.md).
- The test of the wire ratio keeps its tolerance of 0.2%.
- A choice of standby sites is tried again after 64 steps at the earliest, so a link that recovers is used late.

## The rules in 0.4.0

| decision | made by | rule |
| --- | --- | --- |
| Hosting | The coordinator | A worker hosts a guest stage if that gives the stage a second replica, or shortens the step by more than the replica costs |
| Shares | The coordinator | Each stage is divided so that its last worker finishes as early as possible. A site whose sums cost more than its work saves becomes a standby. It does so without a trial if the configured rate of its link shows that |
| Moves | The leader | During a step, microbatches move away from the worker that would finish last. In a stage with many replicas, they leave only one that is far behind its share |

Guests are normally in their stage's site. If a step has four microbatches per stage, each site has one range of stages, and one is at least 12% less busy than its neighbour, in the first step, after a sudden slowdown or for four steps, it gets a guest of the
neighbour's nearest stage. That **shared stage's** microbatches still cross the link once, and its exchange of sums replaces the standby's totals. The link must have 100 Mbit/s
or more in `cluster.links`, and carry a sum in 8% of the step, or in a third of the time that the sharing saves. The guests leave when the exchanges take far longer than that rate allows.

| key | default | meaning |
| --- | --- | --- |
| `rebalance_delay_ms` | 60000 | How long an unneeded guest stays. 0 turns takeovers, reserves and automatic standbys off, and allows guests on workers with a home stage only beside a suspect, or in place of a failed replica |
