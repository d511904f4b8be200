# Independent check of release 0.3.0

This repeats the [check of 0.2.0](independent-check-0.2.md) on sharded sums, the new scheduler, and forks and pins as one history. It is a
model's check, not a person's. Passes 1 to 5 and passes 6 to 9 had different authors, who wrote none of the product's code. The first derived the
recorder and the checker from the requirements and the manual, and the second extended them.

The last pass ran on the sources of commit **ca992b4** (`0.3.0+8c0fab0208f8`). No pass had a wrong result or lost a commit, a pin or an origin.
Pass 1 found a violation of promise 4, which is fixed. Pass 6 found that a power loss can leave the commit log at a step that was never saved.
That departs from promise 1, costs a replay, and is [open](#findings).

## What is promised

| | promise | source | how it was checked |
| --- | --- | --- | --- |
| A | Every run and every fork has the digests of `farpipe train` | guarantees, steering | Digest, loss and validation loss of every line of every `commits.jsonl` and of every status reply, and every printed loss, unsaved steps included |
| B | A commit is durable for every stage, on two machines, and in two sites where the stage has them | promise 1 | After each power loss and before the restart: `verify` on every directory, and the holders of the last step that a client had seen as committed, and of the last logged one |
| C | Commits are in order and never go back; a torn `commits.jsonl` is restored | formats | Each file counts from 1 without a gap; no status shows an earlier commit of the same run, unless that disk was emptied or damaged |
| D | A message with another codec version is refused and computed again; every microbatch counts once | promises 2 and 3 | Injected wrong versions, their `refuse` events, A, and `verify` on all event logs together |
| E | Training advances while each stage has a reachable replica. Otherwise it stalls, says why and resumes | promise 4 | Every gap over 6 s between new steps, against the faults and the status replies |
| F | A slow, full or hung disk is bypassed; a damaged file is never loaded; an empty disk catches up | requirements | E, the alerts, and A |
| G | A worker that missed a fork follows it; a fork survives the loss of a site, and can change the data | steering | A fork in a partition, and a fork of the data around the loss of a site |
| H | A pin on any one worker holds for all. Pins and origins stay on two disks in two sites | steering | Their holders after every disk was replaced, and a fork at the pinned step |
| I | `stop` saves the steps since the last checkpoint; exit status 3, and 0 at the end; no healthy worker fails | steering, deployment | Its output against all logs and disks; every exit status |
| J | Runs of 0.1.0 and 0.2.0 continue with their digests, int8 ones as a fork; their pins survive the removal of `parents/` | steering, precision | `train` of the old release is the reference |
| K | A worker that computes wrong bits is excluded and exits, and none of its results commits | guarantees | Its exit status and message, A and I |
| L | Wall clocks affect nothing | requirements | A and E under skewed and jumping clocks |
| M | A stage without a `--stage` worker is kept in two sites | deployment | The hosts of P's stage 3 every 2 s, and the holders of its checkpoints |

## Method

Nine one-core virtual machines formed three sites of three. Each delayed its packets by 8 to 14 ms, lost 0.5% and reordered 2%, inside a site too.
Three runs shared the machines and kept the cores busy. The model had hidden size 96, and a step had 12 microbatches of 64 tokens.

| run | workers | settings |
| --- | --- | --- |
| U | 3 stages, each in every site | Defaults, so int8 |
| P | 4 stages; six workers without `--stage`, and none with stage 3 | `commit_every = 5`, `update_delay = 1` |
| K | 2 stages of 4 and 5 replicas, each in every site | AdamW, `commit_every = 25` |

Each machine recorded its workers' output, exit statuses, status replies and commands outside the file system that the faults hit, by a monotonic
clock. A changed digest and a removed line in a copy of the record were both reported by the checker. Passes 6 to 9 had these faults, in about 12 minutes:

1. Three clocks are wrong by -1 hour, 3 days and -400 days until the end. Two others jump by up to a day every 4 s, twice for 100 s.
2. Every worker is told to give its next activation an unknown codec version, through `--fault-fd`.
3. 65 random kills and pauses of up to 6 s, in 45 s. Then a pin on one worker, which need not store the step.
4. One disk per site fails for 20 s or more: 20 operations per second, full, and frozen.
5. Power loss of all machines, after one per site has stopped **before the `fsync` of a checkpoint**. A preloaded library stops the process there.
6. A tenth worker joins stage 1 of each run. Its compute threads round toward zero.
7. One site is cut off for about 30 to 60 s, and the others fork with a lower rate.
8. A fork adds a second data source and changes the microbatch count. One site is erased, and returns empty after 35 s.
9. All disks are full for 12 s. Then fault 2 again.
10. Power loss of all, with workers stopped **before the `fsync` of the commit log**. One machine returns with every checkpoint damaged, and one with a damaged commit log.
11. Power loss of all, with workers stopped **right after that `fsync`**, before they can tell anyone.
12. A one-way partition of 15 s. Then every state directory is erased, one machine every 10 s.
13. `stop` and a restart, a fork at the pinned step, and one that ends the run.

Passes 1 to 5 lacked faults 1, 2, 6 and 11 and the change of data, and their power losses came at arbitrary times. The later passes differed as follows:

- Pass 6 had its slow disk before fault 11, and forked the data while the site was erased.
- Pass 7 had no one-way partition. Its power losses 10 and 11 came 5 minutes and 1 minute late, when the kernel may have written the unsynced data.
- In passes 8 and 9, the site that had been cut off ran faults 8 to 10 about 20 s and 7 s after the others. All disks were full at once for no time and for about 3 s.

## Results

| | pass 6 | pass 7 | pass 8 | pass 9 |
| --- | --- | --- | --- | --- |
| Commit | a32d94b | ead3f77 | 3ee6470 | **ca992b4** |
| Lines of `commits.jsonl`; all equal the reference | 168,427 | 144,986 | 135,637 | 130,099 |
| Status replies; none differs or goes back | 8,130 | 8,132 | 7,042 | 6,713 |
| `verify` of one directory; all pass | 189 | 189 | 189 | 189 |
| Refused messages in the event logs | 33 | 35 | 32 | 35 |
| Fewest disks with a stage of the last commit that a client saw, after a power loss | 2 | 2 | 2 | 2 |
| Fewest disks and sites with a pin or an origin, after every disk was replaced | 2, 2 | 2, 2 | 2, 2 | 2, 2 |
| Fewest sites that hosted P's stage 3, with all workers up | 3 | 3 | 2 | 3 |
| Time until the faulty worker exited as excluded, in the three runs, s | 14 to 16 | 14 to 16 | 14 to 16 | 13 to 15 |
| Step of U, P and K at `stop`, equal on all workers | 1,430, 1,214, 1,764 | 1,168, 1,132, 1,720 | 1,172, 1,035, 1,584 | 1,215, 998, 1,574 |
| Longest gap between new steps, apart from power losses and `stop`, s | 14 | 11 | 26 | 12 |

Every worker exited with 3 after `stop` and with 0 at the end, and no healthy one was excluded. A commit lay in only one site where the stage's other replicas had been
stopped, or in the stages of finding 7.

| | pass 1 | pass 2 | pass 3 | pass 4 | pass 5 |
| --- | --- | --- | --- | --- | --- |
| Build | Before the fixes | With the first fix | Work in progress; half the schedule | 9ed9b1f | cb3a7a7 |
| Lines of `commits.jsonl`; all equal the reference | 88,976 | 103,069 | 42,706 | 132,447 | 122,681 |
| Status replies; none differs or goes back | 6,640 | 5,987 | 3,579 | 6,069 | 6,082 |
| `verify` of one directory; all pass | 162 | 162 | 81 | 162 | 162 |
| Fewest disks and sites with a stage's last commit, after a power loss | 2, 2 | 2, 2 | 2, 2 | 3, 2 | 2, and 1 in P |
| Longest gap between new steps, s | **78** | 13 | 12 | 13 | 30 |

**Upgrades.** Nine workers of 0.1.0, and of 0.2.0 in bf16 and in int8, wrote about 60 steps; those of 0.2.0 also pinned a step and forked. The new build continued each
run. The int8 workers exited once, and printed the options that then made the fork. After that came the removal of `parents/`, a power loss before the commit log's `fsync`,
the replacement of every disk, a fork of the bf16 run at its old pin, and the end of the run. All commit lines were right: 27,544 on a32d94b, and 26,549 on ca992b4.
On ca992b4, the schedule started the new workers before those of 0.1.0 had stopped. They exited with an error, so that run was upgraded only after the power loss.
A similar schedule on the builds of passes 1 and 2 had 36,627.

## Findings

1. **Violation of promise 4, fixed.** With a commit interval, pass 1 waited for "a worker that holds the state" while all workers were up. A leader lost its role and
   regained it within the lifetime of its old orders, whose base step made every replica drop its newer states. P stalled for over 200 s of 570. The simulator had not found it,
   and with `commit_every = 1` a reload from disk hides it. Replicas now ignore such orders (9a53191, `ReturningLeaderTest`).
2. **The wait before a replay restarted with each leader,** so restarts 10 s apart postponed it for 78 s. Fixed in d69c924 (`ReplayDelayTest`).
3. **Busy machines were taken for slow networks:** "gives up its work and its roles" appeared 96 times in pass 1, and 74 in pass 2. This caused the changes of
   leader. Since e54fe2c, it appears at most 4 times in a pass.
4. **A stage without any `--stage` worker lay in one site** in pass 5. That is [fixed](two-sites.md), and passes 6 to 9 did not show it.
5. **Open: the commit log can end at a step that no stage saved.** The commit of an interval is a series of records, and each log file of 256 steps is synced separately. In pass 6, fault 11
   came between the two files of K's steps 1276 to 1300. After the restart, every status named step 1280 as the last commit. The run waited for `runtime.replay_delay_ms`, although the
   checkpoints of step 1300 were on disk, replayed from step 1275, and continued with the right digests after 16 s. No client had seen step 1280 committed before the power loss. A fix
   needs a change of the log's format, so the manual now describes the replay.
6. **Open: a faulty worker stops the run for 11 to 12 s** before it is excluded, in every run of passes 6 to 9, although its stage has several healthy replicas. The status says "waiting for a third result".
   The time is close to the dispute's timeout. The cause was not examined.
7. **A stage with one `--stage` worker can lie in one site,** although workers without `--stage` are in the others. The manual allows that, and the changelog now agrees. When that site
   was cut off, P waited for a state: 14 s in pass 6, and 26 s in pass 8, which includes the fork.
8. A worker with an emptied disk answers `status` while it fetches the commit log. In pass 7 one named step 512 as the last commit, in the phase `training`, when the run was at step 1,040.
9. A fork during a partition takes 6 to 7 s to its first step, because it waits for the workers in `--join`, as the manual says. In pass 9, `fork` also listed one running worker
   among those that did not answer. That worker followed within a second.
10. `pin` refused a step that the given worker did not store, in pass 1. It accepts one now. `pin_lost` appeared while holders were only cut off or restarting, which passes 6 to 9 did not show.

## Not covered

- Promise 5, NaN, forks that a worker cannot run, and two forks at once.
- The only faulty arithmetic was always wrong, and its stage had healthy replicas on other machines. Lone suspects and rare errors are left to the [simulator](disputes.md).
- The refused versions were injected. No fault caused one by itself.
- Link rates were not limited. States had a few MiB, so no transfer took long.
- A power loss dropped unsynced data but tore no block, and other runs' `fsync` calls made all renames durable.
- Checkpoints were compared by name across machines, and by content on each. Only the last steps of U and of the run from 0.1.0 went through `verify --all-workers`.
- Forks and erased disks left event logs for few steps, so promise 3 rests on A.
