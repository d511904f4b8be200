# Independent check of release 0.3.0

This repeats the [check of 0.2.0](independent-check-0.2.md) on sharded sums, the new scheduler, and forks and pins as one history. It is an
independent model review: its author wrote none of the code, and derived the recorder and the checker from the requirements and the manual.
The last pass ran on the sources of commit **cb3a7a7** (`0.3.0+2d4408627b03`). No pass had a wrong result or lost a commit, a pin or an origin. The first found a
violation of promise 4, which was fixed. The last found that a stage without a `--stage` worker can lie in one site, against the manual; that is open.

## What is promised

| | promise | source | how it was checked |
| --- | --- | --- | --- |
| A | Every run and every fork has the digests of `farpipe train` | guarantees, steering | Digest, loss and validation loss of every line of every `commits.jsonl` and of every status reply, and every printed loss, unsaved steps included |
| B | A commit is durable for every stage, on two machines, and in two sites where the stage has them | promise 1 | After each power loss and before the restart: `verify` on every directory, and the holders of the last step that any worker had printed as saved |
| C | Commits are in order and never go back; a torn `commits.jsonl` is restored | formats | Each file counts from 1 without a gap; no status shows an earlier commit of the same run, unless that disk was emptied or damaged |
| D | Codec versions match, and every microbatch counts once | promises 2 and 3 | A, and `verify` on all event logs together |
| E | Training advances while each stage has a reachable replica. Otherwise it stalls, says why and resumes | promise 4 | Every gap over 6 s between new steps, against the faults and the status replies |
| F | A slow, full or hung disk is bypassed; a damaged file is never loaded; an empty disk catches up | requirements | E, the alerts, and A |
| G | A worker that missed a fork follows it; a fork survives the loss of a site | steering | A fork in a partition, and a site erased seconds after another |
| H | A pin on one worker holds for all. Pins and origins stay on two disks in two sites | steering | Their holders after every disk was replaced, and a fork at the pinned step |
| I | `stop` saves the steps since the last checkpoint; exit status 3, and 0 at the end; no healthy worker fails | steering, deployment | Its output against all logs and disks; every exit status |
| J | Runs of 0.1.0 and 0.2.0 continue with their digests, int8 ones as a fork; their pins survive the removal of `parents/` | steering, precision | `train` of the old release is the reference |

## Method

Nine one-core virtual machines formed three sites of three. Each delayed its packets by 8 to 14 ms, lost 0.5% and reordered 2%, inside a site too.
Three runs shared the machines and kept the cores busy. The model had hidden size 96, and a step had 12 microbatches of 64 tokens.

| run | workers | settings |
| --- | --- | --- |
| U | 3 stages, each in every site | Defaults, so int8 |
| P | 4 stages; six workers without `--stage` | `commit_every = 5`, `update_delay = 1` |
| K | 2 stages of 4 and 5 replicas, each in every site | AdamW, `commit_every = 25` |

Each machine recorded its workers' output, exit statuses, status replies and commands outside the file system that the faults hit.

| time, s | fault or command |
| --- | --- |
| 35 to 80 | About 65 random kills and pauses of up to 6 s; then a pin on one worker |
| 88 to 112 | One disk per site fails: 20 operations per second, full, and frozen |
| 122 | Power loss of all machines |
| 145 to 180 | One site is cut off. At 160 s the others fork with a lower rate |
| 196 | A fork to 10 microbatches. At 206 s, the site that ran the command is erased, and returns empty after 35 s |
| 260 to 272 | All disks are full |
| 295 | Power loss of all, with all disks at 100 operations per second. One machine returns with every checkpoint damaged, and one with a damaged commit log |
| 325 to 340 | One-way partition |
| 350 to 430 | Every state directory is erased, one machine every 10 s |
| 455 | `stop`, and a restart |
| 480, 500 | A fork at the pinned step, and one that ends the run |

A changed digest and a removed line in a copy of the record were both reported by the checker.

## Results

| | pass 1 | pass 2 | pass 3 | pass 4 | pass 5 |
| --- | --- | --- | --- | --- | --- |
| Build | Before the fixes | With the first fix | Later work in progress | 9ed9b1f | cb3a7a7 |
| Schedule | All; U's pin failed, and only P rolled back | All | To 300 s, with one machine really replaced | All | All |
| Lines of `commits.jsonl`; all equal the reference | 88,976 | 103,069 | 42,706 | 132,447 | 122,681 |
| Status replies; none differs or goes back | 6,640 | 5,987 | 3,579 | 6,069 | 6,082 |
| `verify` of one directory; all pass | 162 | 162 | 81 | 162 | 162 |
| Fewest disks and sites with a stage's last commit, after a power loss | 2, 2 | 2, 2 | 2, 2 | 3, 2 | 2, and 1 in P |
| The same for pins and origins, after every disk was replaced | 2, 2 | 2, 2 | | 2, 2 | 2, 2 |
| Step of U, P and K at `stop`, equal on all workers | 820, 403, 980 | 850, 899, 1,386 | | 1,168, 1,158, 1,630 | 1,095, 985, 1,645 |
| Longest gap between new steps, s | **78** | 13 | 12 | 13 | 30 |

Pass 1 began its faults about 40 s later than the others. In pass 4, every gap over 6 s was a power loss, the `stop`, or the time with all disks full. Pass 5 had two more, during
the kills and pauses: 6 s in U, and 30 s in P, which lost an unsaved state and replayed under further kills and pauses. Every worker exited with 3 after `stop`
and with 0 at the end.

**Upgrades** ran on the builds of passes 1 and 2, not on later ones. Nine workers of 0.1.0, and of 0.2.0 in bf16 and in int8, wrote about 60 steps; those of 0.2.0
also pinned a step and forked. The new build continued each run. The int8 workers exited once, and printed the options that then made the fork. After that
came the removal of `parents/`, a power loss, the replacement of every disk, a fork at the old pin, and the end of the run. All 36,627 commit lines were right.

## Findings

1. **Violation of promise 4, fixed.** With a commit interval, pass 1 waited for "a worker that holds the state" while all workers were up. The event logs showed two
   replicas that had just computed that state. A leader lost its role and regained it within the lifetime of its old orders, whose base step made every replica
   drop its newer states. P stalled for over 200 s of 570. The simulator had not found it, and with `commit_every = 1` a reload from disk hides it.
   Replicas now ignore such orders (9a53191, `ReturningLeaderTest`).
2. **The wait before a replay restarted with each leader,** so restarts 10 s apart postponed it for 78 s. Fixed in d69c924 (`ReplayDelayTest`).
3. **Busy machines were taken for slow networks:** "gives up its work and its roles" appeared 96 times in pass 1, and 74 in pass 2. This caused the changes of
   leader. After e54fe2c, it appeared 3 times in pass 4.
4. **Open: a stage without any `--stage` worker can lie in one site.** The manual promises two if the memory allows it. In pass 5, P's stage 3 was hosted in two or three sites
   until the other sites dropped it. At the second power loss and at the `stop`, its three copies were all in one site. The cause is unknown.
   **So can a stage with one `--stage` worker,** although workers without `--stage` are in the others. At the `stop`, one of P's four stages had all its
   copies in one site in pass 2, and three in pass 4. The manual allows that. In both cases the loss of the site would cost a replay.
5. `pin` refuses a step that the given worker does not store, although the manual accepts any worker's directory. This was U's failed pin: that worker had been down.
6. `pin_lost` also appears while the holders are only cut off, restarting or switching to a fork. `farpipe fork` took 4 to 8 s on these busy cores.

## Not covered

- Promise 5, faulty hardware, NaN, clock skew, refused codec versions, forks of the data, and forks that a worker cannot run.
- Link rates were not limited. States had a few MiB, so no transfer took long.
- Power losses came at arbitrary times, not at chosen writes.
- Checkpoints were compared by name across machines, and by content on each. Only U's last step went through `verify --all-workers`.
- Forks and erased disks left event logs for few steps, so D rests on A.
- The [simulator's open failures](disputes.md) were not reproduced.
