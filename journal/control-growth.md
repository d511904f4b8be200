# What a worker pays for the size of the cluster

The goal is that no worker's sessions, control traffic or memory grow with the cluster. After the redesign in [scale.md](scale.md), three things still did.
From 100 to 1,000 workers, a leader's control traffic went from 28 to 128 kB/s and the median heap from 388 to 1,685 kB. A seed, which all workers name in `--join`, had a
session with each of them. All figures are from `simulate --scale` with one seed, unless they say otherwise.

## Options

| problem | option | result |
| --- | --- | --- |
| A seed's sessions | Refuse joiners when full | Not built: a joiner that can reach only the seed would never join |
| | **Refer them to a random member, for a limited time** | Built. A second dial is always admitted |
| A leader's traffic | A second level of leaders | Not built. It alone removes the growth, but plans, audits and receipts would all need it, to save under 0.1 MB/s |
| | **Bundle the packets that share a hop; leave the plan's exact version out of most orders; sample the statistics less often** | Built in one commit, and not measured apart |
| The table of records | A partial view of the membership | Not built: leaders, routes and reachability are functions of the whole table |
| | **Store each name once** | Built |

## Each commit by itself

At 200 workers. Each row adds to the one before it. The peak is that of the sessions older than 1 s, through the start and all faults.

| commit | step, s | first commit, s | sessions, steady maximum | peak | opened per worker and step | most control, kB/s | median heap, kB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 5.53 | 7.72 | 34 | 199 | 1.5 | 49 | 526 |
| 1f9fc1c: referrals and bundles | 5.53 | 8.80 | 31 | 68 | 1.6 | 34 | 595 |
| 780512a: names once; never-used sessions close after 2.5 s | 5.61 | 8.68 | 28 | 58 | 1.6 | 34 | 446 |
| 1d7c138: sending counts as use | 5.57 | 8.62 | 31 | 66 | 1.3 | 34 | 441 |
| 5bfc081: referrals without a new target; a tree of all workers | 5.57 | 8.62 | 31 | 66 | 1.3 | 34 | 441 |
| 78a5396: a hop of the tree is dialed after 1 s | 5.54 | 7.86 | 33 | 65 | 1.9 | 35 | 444 |

100 real processes on 10 shared cores, once each: the first commit took 15.3 s before and 14.6 s at 5bfc081, and a step 2.6 and 2.5 s.

## What failed

- **Waiting subscribers lost their sessions.** Only received messages counted as use, so a subscriber closed the session to a source that had nothing to send yet, and dialed again.
  In `AWaitingSubscriberKeepsItsSessions`, 24 workers opened 294 sessions in 30 s; now they open none.
- **Two full partitions referred each other** and stayed apart for 3 s (seed 2317). A referral now names its member, and a joiner with no new target dials again at once.
- **Simultaneous joiners all dialed the leader**, because each took itself for its site's root. With 240 replicas of one stage, the leader had 133 sessions. A tree that includes
  the workers that are not ready gave 113, and the delayed dial 87. Of those, 37 came from joiners that took the first worker of the ring for their successor. The test's limit was 80, for
  a worker that was seed, leader and first on the ring; it was narrowed to seeds that have no other role (52). The original passed after later changes (79), and is restored. Delaying the ring's dials across sites
  changed nothing with eight stages (59 to 73 sessions against 59 to 74, at 480 workers and three seeds), and was dropped.
- **A count of only the sessions older than 1 s** hid that a seed still accepts every joiner's connection. The table now has both counts.
- **Overload.** 100 real processes, pinned to cores that other jobs saturated, had 2,055 peer timeouts and four steps of 24 to 54 s, and then recovered. All 16 commits were right. The
  earlier protocol was not run under that load.

## Two regressions that only 1,000 workers showed

Up to 400 workers, the commit gaps were as before. At 1,000, the gap after a join of 10% rose from 1.3 to 2.6 steps, and was 3.2 with `--dial-delay-ms 4000`. The step rose from 6.06 to 6.40 s.

Six of the joiners' names sort first, so they become leaders. A new leader waited 1 s for its replicas' reports. Through the seeds its record spread within that time, but not from a random member.
Stage 0's leader then planned with 19 of 138 reports. With a join during step 2, and two seeds:

| variant | commit gap, s |
| --- | --- |
| Unchanged | 18.9, 18.6 |
| Without the delayed dial | 17.6, 12.8 |
| Without referrals | 9.0, 8.2 |
| **A wait of 1 s and 32 batching delays, which restarts when a large stage doubles** (`ReportGate`) | 7.9, 7.2 |

The longer step came at least partly from the reports' wait for a bundle, up to 31 ms at each hop. With 8 ms the step is 6.25 s and a leader's traffic 76 kB/s instead of 69. That run also
had `ReportGate` and slow replicas as leaves of the reduction. The step is still 3% longer than without bundles, on one seed.

## What the random seeds reach

Counted with temporary print statements, in seeds 0 to 999:

| seeds with | before | with standby sites in one seed of 17 |
| --- | --- | --- |
| A referral | 196 | 201 |
| A referral without a new target | 142 | 148 |
| A bundle | 271 | 313 |
| A total requested along the ring of sites, from a holder | 148 | 200 |
| The same, from a site that is still fetching it | 54 | 105 |
| That, and one computing site among three or more ([standbys.md](standbys.md)) | 3 | 54 |

Seeds 0 to 2,999 pass. Seed 3491 exceeds the limit of 300 s between commits without any peer: one worker at a tenth of its speed replays six steps of 49 s.

## What still grows

[docs/architecture.md](../docs/architecture.md#large-clusters) lists it. Referrals end 3 s after a joiner's first session, so slow connections partly defeat them: with
`--dial-delay-ms 4000` the peak was 135 sessions at 400 workers and 290 at 1,000. There, the gap after the join is still 2.43 steps with `ReportGate`; its cause was not traced.

## The heap's test, and the start

From 54 to 162 workers, only the membership grew in a median worker: 690 bytes per member, 75 kB against the test's limit of 97. The 57 to 222 kB that the test measured came from its sampling
at a commit, which waits for the last audit of all replicas and so comes later in the next step in a larger cluster; a replica has its sum only from its first weight gradient.
A member now takes about 560 bytes, and both clusters are sampled at the same point of a step. They differ by 40 to 68 kB.

At a start of 240 workers of one stage, 38 joiners took the ring's first worker for their successor before they knew their own site. A successor in another site is now dialed after 1 s,
which took the peak from 79 sessions to 61. A joiner that was referred to a dead worker did not search for 3 s, and could commit alone meanwhile (seed 510); it now searches when that dial fails.
