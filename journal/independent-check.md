# Independent check of the promises

The simulator and `farpipe verify` were written together with the protocol, and can share its mistakes. This check shares no code with
them: it was derived from the requirements and the manual, and run on separate machines.

## What is promised

| | promise | source | how it was checked |
| --- | --- | --- | --- |
| A | Every run has the digests of `farpipe train` | guarantees | Digest and loss of every line of every `commits.jsonl` and of every status reply, against `farpipe train` of the same binary |
| B | A commit is durable for every stage, on two disks, in two sites where the stage has them; no mix of steps | promise 1, commit rule | After power loss and before any restart: the logs reach every step that was reported, and each stage's state of the last commit is intact on two disks and has the reference's digest |
| C | Commits never go back, and are reported once and in order | promise 1, formats | Each `commits.jsonl` counts from 1 without a gap; a worker's status never shows an earlier commit unless its disk was tampered with |
| D | A message is decoded with the codec version that encoded it, also backward | promise 2 | All encode and decode events of one (boundary, step, microbatch) agree on message and codec digest. Also implied by A |
| E | Every microbatch counts exactly once | promise 3 | The parts of every update event partition the step. Also implied by A |
| F | Training advances while each stage has a reachable replica: no majority, relays, both sides of a partition, merging | promise 4 | Every commit gap over 4 s is compared with the faults in force |
| G | Otherwise it stalls, names the stage, and resumes by itself | promise 4 | Status replies during each gap |
| H | A damaged file is never loaded; a stale or empty disk catches up; a full or hung disk is bypassed and leaves the last commit intact | requirements | Every load, save and update event has the reference's state digest; F |
| I | Snapshots are kept and mirrored; replay restores a lost commit | retention | Checkpoint files by site; a site wiped |
| J | Workers join and leave until no original one remains; wall clocks affect nothing | architecture | A and F |
| K | Exit status 0 at the end, 3 after `stop`; no healthy worker fails or is excluded | deployment | Every exit status and status reply |
| L | Beyond the lost capacity, a crash costs at most half a step and a silent replica 2 s more; one preemption a minute leaves 90% of the goodput | target | [Cost of a fault](#cost-of-a-fault) |

Not checked here: promise 5 (see the codec entries), and workers that compute wrong bits or NaN, hostile input and wrong secrets, which
the simulator, the fuzz tests and the end-to-end tests cover.

## Method

25 one-core virtual machines (AMD EPYC) in three sites, with 200 Mbit/s and 40, 90 and 65 ms between them, and one more for the
reference. Two runs shared the machines, so that each machine-level fault hit both:

| run | layout | codec | median step |
| --- | --- | --- | --- |
| F | `fenmark` | default, 8x | 0.5 s |
| S | `fenmark-spread` | RVQ, 16x | 0.75 s |

Both had hidden size 128, 24 microbatches of 256 tokens, half-speed workers under `farpipe throttle`, a snapshot every 10 steps,
validation every 25, and default timeouts.

On each machine a recorder read `commits.jsonl` every 0.1 s and ran `farpipe status --json` every 1.5 s, and wrote to a disk that was not
subject to faults. Commit logs and checkpoints were parsed by a 50-line Python reader written from `docs/formats.md`, which was enough
to do so. A power loss kills the processes without closing their connections and discards all unsynced writes.

Limits of the method: the two runs shared a file system, where one's `fsync` also makes the other's renames durable, so a missing
directory sync would not show (the simulator checks that). The reference's machine lost power too, and `farpipe train` resumed.

## First pass (commit 25233d3)

"Gap" is the time between two consecutive commits; a dash means none over 4 s.

| fault | gap in F, s | gap in S, s | remarks |
| --- | --- | --- | --- |
| Power loss of one worker | - | - | |
| Power loss of a site, restarted after 9 s | 11.5 | - | F names stages 3, 4 and 5 |
| Power loss of all, again about 1 s after the restart, restarted after 9 s | 13.1 | 14.1 | Logs end at the last reported step (101, 79); every stage's state is intact on all its replicas |
| Power loss of all, 4 s after that restart | 6.0 | 5.9 | The same (107, 83) |
| East cut off for about 25 s | 26.7 | - | F: each side names the other's stages. S: both sides advance (107 to 133, 108 to 131) and merge |
| East and central cut from each other only | - | - | Relayed through west |
| One-way: nothing from west arrives, about 17 s | 17.9 | - | S advances on both sides |
| 8 machines of all sites cut from the other 17, about 18 s | - | 18.5 | Neither side of S has every stage, and both say which are missing |
| Power loss of east and central for 26 s | 30.2 | 4.6 | West alone commits 29 steps of S in 22 s |
| 3 workers killed; 3 paused for 30 s, while 4 leaders are killed | - | - | |
| All 8 leaders paused for 8 s | - | 5.7 | |
| Clocks: east +1 h, west -1 day, four machines -30 s, then all back | - | - | |
| Both replicas of stage 5 killed for 20 s | 21.4 | 23.2 | "waiting for a reachable replica of stage 5" |
| 3 disks wiped; 3 restored from a copy 2 minutes old | - | - | |
| Bit flips and truncation in checkpoints, commit logs, metadata and identity of 3 workers | - | - | Each is detected at start |
| The same in every checkpoint of both replicas of stage 2 | - | 4.3 | No replay was needed: the kills were 0.3 s apart, and the survivor had already copied its state to a worker of another stage |
| 24 of 25 disks full for 20 s | 20.2 | - | F has no disk left: "more durable copies (it has 0)", with each worker's error. S goes on with its one working disk |
| All replicas of stage 6 restored from an old copy | 16.5 | - | F replays from a mirrored snapshot |
| Central wiped and replaced by empty workers with new names | 17.7 | - | F replays from a mirrored snapshot; 10 s of the gap are `replay_delay_ms` |
| Every worker replaced (new name, empty disk), in three waves 12 s apart | - | - | |
| 150 s of random, overlapping faults, 26 in all: power loss, pauses, one-way cuts, and stale, damaged, slow and full disks | 10.7 | - | See the first finding |

F committed 1,463 steps and S 1,097. All 158,938 lines of `commits.jsonl` and 29,440 status replies agree with the reference, as do 1,489
checkpoint files and all state digests in the event logs. `farpipe stop` ended all 48 workers with status 3, and `farpipe verify --all-workers`
passed on both runs. Event logs are not synced, so those that survived show the update of 83% (F) and 92% (S) of the committed states.

### Findings

No promise was violated.

1. **One slow disk delayed every commit.** With one of a stage's two replicas capped at 1 MiB/s and 20 operations per second, F waited
   10.7 s for "more durable copies". Only a disk that exceeded `disk_timeout_ms` was bypassed, so a slightly faster one would have set the
   pace of the run indefinitely. Since then, a late copy is also sent to another worker.
2. `farpipe stop` lists every worker that was ever replaced as "unreachable, and may still be running". Not changed.
3. "More durable copies (it has 2)" does not say that the missing copy is the one in a second site. Not changed.

### Mistakes of the check

- The selector for hung disks, and for three full ones, matched no worker. The record showed no gap, which looked like a success, and was
  noticed only because a slow disk cost more than a hung one. Both cases ran in the second pass.
- Damaging all checkpoints of a stage was meant to force a replay, and did not (see the table). The second pass pauses the replicas first.

To show that the checker can fail, four copies of the record were edited: a digest, the checkpoint of one replica, a microbatch counted twice,
and a codec digest. Each was reported.

## Second pass (commit 4877819)

After the last fixes, among them the extra copy for slow disks and a commit that waits for an auditor that is catching up. New seeds, 850
steps, and `update_delay = 1` in S. Median steps: 0.6 s (F) and 0.5 s (S).

| fault | gap in F, s | gap in S, s | remarks |
| --- | --- | --- | --- |
| Power loss of west, restarted after 4 s | 6.3 | - | |
| Power loss of all, twice within 5 s | 4.6, 6.9 | 11.2 | Logs end at the last reported step; every stage's state is intact on at least two disks, in S in at least two sites |
| Power loss of all, 12 s later | 5.6 | - | The same |
| All three sites cut from one another for 20 s | 21.9 | 4.1, 6.9 | S: east (92 to 110) and west (92 to 118) advance, and central names stages 2 and 5. The 6.9 s follow the merge |
| Central and west cut from each other only | - | - | |
| One-way: nothing reaches west for 10 s | 12.7 | 7.1 | The 7.1 s follow the merge |
| One disk at 1 MiB/s and 20 operations per second for 25 s | - | - | The same disk as in the first pass: the longest gap fell from 10.7 to 1.5 s |
| 3 disks frozen for 25 s, among them both of F's stage 5 | 11.1 | - | Bypassed after `disk_timeout_ms` |
| 3 disks full for 15 s, among them both of F's stage 2 | - | - | |
| Every checkpoint of both replicas of stage 2 damaged | 18.4 | 222.5 | F replays from a mirrored snapshot, S from step 0 |
| Central wiped and replaced by empty workers | 20.6 | (replaying) | |
| All leaders killed for 4 s | - | (replaying) | |
| 110 s of random, overlapping faults, 27 in all: power loss, replacements, cuts, and stale, damaged, slow and full disks | - | (replaying) | A worker that was started on a full disk exited with status 1 and named the space that it needs, as documented |

Both runs finished, all 48 workers exited with status 0, and `farpipe verify --all-workers` passed. All 61,390 lines of `commits.jsonl`, 21,217
status replies and 1,817 checkpoint files agree with the reference. This time the recorder also copied the event logs as they grew, and saw
the update of 13,597 of the 13,600 committed states.

The checker flagged one inspection of the disks, which a timeout in the harness had started while the workers were still running: it read each
machine at another moment, and a commit log 1 to 3 steps before the last report. Check B is defined only for disks at rest; the inspection after the end passed.

No promise was violated. Two costs are worth knowing:

4. **A merge pauses commits for about 7 s in S,** where the first pass saw less than 4 s. Status shows "waiting for the audit": the workers of
   the side that is behind must catch up before they can audit.
5. **In a spread layout, a stage with two replicas has only two copies of its snapshots,** because each replica is the other's mirror.
   Damage to both disks cost a replay of all 373 steps, which survived the loss of a site and the random faults, and ended with the right
   digests. With both replicas in one site there is a third copy.

## Third pass (with commit 711bde4)

Two minutes on new machines after the last fix, which keeps a worker running when its store cannot be opened: power loss of all twice within 6 s,
a restart with two full disks and one frozen, overlapping faults on random machines (power loss, pause, stale, damaged and slow disks, east cut
off), and central wiped. F committed 106 steps and S 168. All digests, checkpoints and events agree with the reference, every gap over 4 s follows
a fault (the longest are 22.9 s in F, for the replay, and 13.5 s in S, for the power losses), and `farpipe verify` passed on the 23 directories that
could be copied. The workers on full disks exited with status 1 at the space check, so this pass did not make opening a store fail; it made it hang.

6. **A worker that restarts on a hung disk reports a wrong status for about `disk_timeout_ms`:** phase `training`, no last commit and, in S,
   "step 1 is in progress", although it had reported step 19 before the power loss. This fails check C. It should report `starting` until it has
   read or fetched the commit log. Nothing on disk is affected, and other workers answer correctly. Fixed later, in two parts; see finding 8.
7. That disk stayed frozen to the end, because the harness blocked on it. Its two workers caught up from their peers and computed for 90 s
   without a disk, but their processes did not exit after `farpipe stop`, presumably because a thread was blocked in the kernel.

## Cost of a fault

`configs/fenmark.toml` unchanged, on 24 of the same machines, at commit 25233d3. The hosts are shared with other tenants: fault-free steps
took 11 to 13.5 s, about 12.4 s in the median, so differences under 1 s are noise. One run of 72 steps held all trials; the reference
reached step 46 in that time, and agreed.

A replica was killed (`SIGKILL`) or made silent (`SIGSTOP`) for 30 s. The cost beyond the lost capacity is the longest step at the fault
minus the step after it, which was planned without that replica.

| fault | replica | part of the step done | step at the fault, s | next step, s | cost, s |
| --- | --- | --- | --- | --- | --- |
| crash | s3b | 36% | 15.6 | 14.3 | 1.2 |
| crash | s1a, leader | 53% | 19.3 | 15.2 | 4.1 |
| crash | s7c | 83% | 12.2 | 11.6 | 0.6 |
| crash | s5a, leader, one of two | 1% | 21.1 | 18.1 | 3.0 |
| silent | s0b | 0% | 15.3 | 13.4 | 1.8 |
| silent | s6a, leader | 1% | 13.9 | 13.2 | 0.8 |
| silent | s7b | 98% | 13.8 | 12.7 | 1.1 |
| silent | s4a, leader | 59% | 20.4 | 17.9 | 2.5 |

The targets are 6.2 and 8.2 s. The eight trials do not include the worst case, which is probably a replica of a two-replica stage that
fails just before it sends its sum.

For goodput, fault-free minutes alternated with minutes that began with a preemption: a worker was killed, and an empty one with a new
name started 1 s later. The replacement was computing within one step, so the minutes are nearly independent.

| commit | fault-free minutes, tokens/s | minutes with a preemption, tokens/s | preempted | ratio of the means |
| --- | --- | --- | --- | --- |
| 25233d3 | 10,118, 10,493, 10,040, 10,657 | 10,256, 10,391, 11,376, 11,130 | s2b, s7a, s4c, s0a | 104% |
| 4877819 | 9,938, 9,236, 8,188 | 9,874, 7,953, 9,257 | s5b, s1a, s2a | 99% |

The noise exceeds the effect, hence the 104%. In the second run (29 steps, the first 21 compared with the reference), steps took 15 to 18 s for two
minutes. That began one step before the second preemption, so the hosts are the likely cause, but this was not established. The single steps say
more: the worst preemptions, both in a stage with two replicas, lengthened one step by 3.5 and 5 s, which is 6 and 8% of a minute.

## Fourth pass (commits f92b34c and 788de73)

After streamed states, delta-coded control messages, the link arbiter, concurrent tasks and the new scheduling. The manual adds these promises:

| | promise | how it was checked |
| --- | --- | --- |
| M | A copy counts only when it is complete and has its digest; a restart deletes a partial one | B and H, with power losses that left 6 partial copies on the disks |
| N | A link's arbiter holds only soft state | F, with all arbiters killed, paused, or cut from their own site |
| O | Results do not depend on `--threads` | A, with 9 of 24 workers at `--threads 2` |
| P | A worker that does not know the last commit reports `starting` | C, with restarts on hung disks |
| Q | `stop` ends every reachable worker, also one with a hung disk, and the run resumes | Exit statuses, B, A |

The method is as above, with new seeds and states of 4 to 18 MB, so that each takes several blocks. S had `update_delay = 1` and
`activation_memory_mib = 8`. Median steps: 0.76 s (F) and 0.64 s (S). Each reference ran on the machine that its own run does not use.

| fault, at f92b34c | gap in F, s | gap in S, s | remarks |
| --- | --- | --- | --- |
| Power loss of one machine | - | - | |
| Power loss of central for 8 s | 12.3 | - | |
| Power loss of all, twice within 5 s | 11.7 | 13.5 | Logs end at the last reported step; every state is on two or more disks, in S in two or more sites |
| Power loss of all, 12 s later | 7.1 | 9.8 | The same |
| 3 workers (S: 2) paused for 128 s, across the next four rows | - | - | |
| East cut off for 18 s | 20.5 | 4.4 | |
| East and central cut from each other only | 4.4 | - | |
| One-way: nothing from west arrives for 12 s | 13.5 | - | |
| All sites cut from one another for 20 s | 22.0 | 4.5, 5.1 | S: east and west advance |
| 8 machines cut from the other 17 for 12 s | - | 4.5 | |
| East's arbiters cut from the rest of east only | - | - | |
| All leaders killed; then paused for 8 s | -; 6.1 | -; 5.5 | |
| All arbiters killed; then paused for 8 s | -; 4.2 | 5.0; 5.6 | |
| Clocks: east +1 h, west -1 day, three machines -30 s, then back | - | - | |
| Both replicas of stage 5 killed for 12 s | 13.1 | 14.8 | Status names stage 5 |
| West paused for 10 s | 12.0 | 5.6 | |
| 3 disks wiped, 3 stale, 3 damaged in every file; checkpoints damaged under 3 running workers | - | - | |
| 2 disks full; then all for 13 s | -; 9.9 | -; 9.0 | |
| Both disks of F's stage 2 frozen for 20 s | 9.8 | - | |
| 2 machines' workers restarted on frozen disks | - | - | Finding 8 |
| One disk at 1 MiB/s and 20 operations per second | - | - | |
| Central wiped and replaced by empty workers | 24.0 | - | F replays |
| Links at 25 Mbit/s: 7 joiners, power loss of two donors, arbiters killed and paused | 4.1 | up to 13.0 | S commits 10 steps in 60 s |
| Power loss of all on those links, 5 s after three joiners started | 7.5 | 21.4 | |
| Every worker replaced, in three waves 14 s apart | 4.6 | 6.0, 7.8 | |
| 80 s of random, overlapping faults, 36 in all | 4.3 | 8.4 | |
| `stop` with one disk frozen, resumption, `stop` | | | One process remained until the thaw, as documented |

The same two runs then resumed with 788de73, which changes the link's rate control:

| fault, at 788de73 | gap in F, s | gap in S, s | remarks |
| --- | --- | --- | --- |
| Power loss of all | 7.5 | 7.2 | |
| All sites cut from one another for 10 s | 12.3 | 4.6, 5.8 | |
| Restarts on 2 frozen disks, while all arbiters are killed and then paused | - | 5.7 | |
| Power loss of east, and every checkpoint of F's stage 2 damaged | 22.0 | 5.8 | F replays |
| One link at 25 Mbit/s with 60 ms of jitter, 3 joiners, then power loss of all | 7.2 | 10.8 | |

F committed 908 steps and S 1,081. The 277,476 lines of `commits.jsonl`, 28,315 status replies, 3,002 checkpoint files and the event logs agree with
the references. F's last 13 steps were compared only through the last commit's digest, which covers its parents. The events show the update of
15,894 of the 15,912 committed states. Every stop ended all 48 workers with status 3. Before the change of binary, `farpipe verify --all-workers`
passed on the 23 directories of each run that could be copied.

Promises 1 to 4 held. Findings:

8. **A worker that restarted on a hung disk reported an earlier commit,** 256 after 461, in phase `training`. This fails C and P. It fetches the log in batches
   of 256 records, and left `starting` after the first. One reply showed it. Fixed in a34dfac, and checked by polling every 30 ms while eight workers
   restarted on frozen disks after step 908: all four with 788de73 reported step 256, 512 or 768, and none of the four with the fix.
9. `farpipe stop` once printed "Stopped after step 939" although step 940 also committed. Workers went on committing while they lingered, and the one that
   answered exited first. A sweep of 40 stop times in the simulator reproduced it once. A stopping worker now starts no commit.
10. **A restart of all machines takes longer than in the second pass:** 7 to 10 s, against 5.6 s and under 4 s. The states are larger, and each link's
    rate now starts low. Neither explains it, and it did not reproduce on one machine. In the simulator, states of 1.5 to 6 MB commit 0.8 to 1.5 s after the
    restart, and no sooner with 64 times the initial rate. Under `launch`, with this run's F and all workers down for 2 s, the gap is 3.4 s, against 3.1 to
    3.4 s for `baseline`; with the sites restarting 0.6 s apart, 4.4 to 4.6 against 3.8 to 4.5 s (three kills each). The records of the second and third
    pass give 4.6 to 6.9 s for F: 2.1 to 2.8 s down, about 1 s between the first and the last start, and 0.7 to 3.4 s after it. So 5.6 s was one draw from a wide range.
11. Most of S's gaps are "waiting for the audit" in a stage whose second replica is catching up across a link. That was the documented price of auditing; it is now
    paid only by a stage that has not run on one replica ([large-model.md](large-model.md#commits-while-a-joiner-catches-up)).

Mistakes of the check:

- In a trial at fb3a777, the loop that fills a disk outlived its cleanup on one machine, whose workers then exited at the space check. That trial
  found nothing else in the 304 (F) and 465 (S) steps that were compared.
- At f92b34c, damaging both replicas of stage 2 again failed to force a replay (a gap of 4.9 s), probably because the machines acted seconds apart.
  A power loss of their site did.

## Goodput after the fourth pass

The same machines, the full model and corpus, commit 788de73, in the order of measurement. The method is that of
[speed-trade-offs.md](speed-trade-offs.md), except that the first two steps are omitted and each run keeps `training.steps = 400` and is ended
from outside. Memory is the largest `VmHWM`.

| benchmark | build | ratio | steps 1 and 2, s | timed steps | tokens/s | median, s | longest, s | compute limit, s | link limit, s | limit / median | peak MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `fenmark` | current | 8 | 15.8, 9.5 | 6 | 14,670 | 8.83 | 9.99 | 7.58 | 0.67 | 86% | 984 |
| `fenmark` | baseline | 8 | 16.0, 10.9 | 6 | 12,340 | 10.54 | 11.30 | 8.45 | 0.66 | 80% | 773 |
| `fenmark` | current | 8 | 14.7, 12.0 | 6 | 13,090 | 10.12 | 10.47 | 9.14 | 0.66 | 90% | 963 |
| `fenmark` | baseline | 8 | 15.1, 10.6 | 6 | 12,260 | 10.82 | 11.10 | 8.34 | 0.67 | 77% | 729 |
| `fenmark-spread` | current | 8 | 19.7, 12.8 | 6 | 11,530 | 11.26 | 12.09 | 9.85 | 2.69 | 87% | 954 |
| `fenmark-linkbound` | current | 16 | 14.4, 9.6 | 6 | 13,130 | 9.75 | 10.84 | 8.39 | 5.25 | 86% | 940 |
| `fenmark-linkbound` | current | 8 | 19.7, 14.7 | 5 | 8,860 | 14.74 | 15.07 | 8.45 | 10.59 | 72% | 922 |
| `fenmark-linkbound` | current | 32 | 13.0, 8.2 | 5 | 14,580 | 8.81 | 9.91 | 7.59 | 2.64 | 86% | 965 |
| `fenmark` | current | 1 | 20.5, 14.4 | 5 | 9,920 | 13.40 | 14.25 | 11.30 | 5.59 | 84% | 1,206 |
| `fenmark` | current | 8 | 15.0, 9.4 | 6 | 13,450 | 9.53 | 10.92 | 8.69 | 0.66 | 91% | 961 |
| `fenmark` | baseline | 8 | 15.3, 11.3 | 6 | 11,690 | 11.20 | 11.63 | 8.51 | 0.66 | 76% | 739 |

All workers of a run agreed on every digest, and the current build's runs at ratio 8 agree with `farpipe train`. No session timed out.

The gain over the baseline is in limit / median, not in the limit, and it costs about 220 MiB. The limit uses wall times, so whatever interrupts a
task raises both it and the quotient: the two slower `fenmark` runs have the higher quotients. Compare tokens/s first.

## Cost of a fault after the fourth pass

One `fenmark` run of 28 steps at 788de73, whose first 11 were compared with `farpipe train`. The fault-free steps 3 and 4 took 9.4 and 9.1 s. Every third step
had a fault, and the replica returned after two commits, so each trial but the first follows a step in which another replica caught up.

| fault | replica | time into the step, s | step before, s | step at the fault, s | next step, s | cost, s |
| --- | --- | --- | --- | --- | --- | --- |
| crash | s3b | 3.2 | 9.1 | 11.8 | 10.6 | 1.2 |
| silent | s4a, leader | 5.4 | 10.7 | 13.2 | 13.8 | -0.6 |
| crash | s5a, leader, one of two | 7.2 | 11.7 | 13.4 | 15.7 | -2.3 |
| silent | s0b | 0.9 | 11.8 | 11.2 | 12.7 | -1.6 |
| crash | s1a, leader | 5.0 | 10.5 | 13.5 | 12.1 | 1.4 |
| silent | s5b, one of two | 7.3 | 10.2 | 19.9 | 16.4 | 3.5 |
| crash | s7c | 7.3 | 13.9 | 9.4 | 9.7 | -0.3 |
| silent | s6a, leader | 3.2 | 9.7 | 12.2 | 13.4 | -1.2 |

The targets are 4.6 and 6.6 s. The late loss of one of two replicas, which the earlier trials lacked, is the worst case, and doubles the step. Steps differ
by 1 to 2 s without any fault, so the smaller costs are noise. A worker peaked at 993 MiB. Preemptions were not repeated.

## Review before the fifth pass

Standby sites, batches of moves, referrals and bundles were read against the promises. Each doubt became a simulated scenario or a run of 72 real processes.

12. **Standby sites never caught up after a partition.** Alone, the computing site commits faster than its links could carry the totals, and a state
    transfer that takes over 8 steps starts again. With 102 simulated workers, 64 microbatches and a cut of 10 s, both standby sites were 92 steps behind
    84 steps after the merge. No rule was broken, since they were not current, but every commit stayed in one site. The step even looked better: 1.14 s against 1.55.

    | option | result after the merge, at 102 and at 400 workers |
    | --- | --- |
    | No limit | Never current again (not run at 400) |
    | The audit's limit: 8 steps, then one for every two that the joiner applies | Current after 119 and 92 s, in which 8 and 6 steps commit. The links carry a state and every total since |
    | **Once 9 steps have outrun a transfer, wait for the next one** (`SecondSiteGate`) | Current after one gap of 34 and 36 s |

    The gap is about 20 of these short steps, and does not occur where a state crosses the link within 8 steps. A replica behind a slow link now paces its
    stage if it is the only one in a second site, as it already did if it was there from the start.
13. **A move could take a stage's only replica in a second site,** because the donor counted replicas and not sites. It now keeps two sites.
14. **A worker could lose every bundle of its first session.** In one rehearsal a commit waited for an audit until the run was stopped 4 s later, while the auditor
    was idle. The transport delivered a frame that had arrived with the handshake's last message before it reported the session, and a worker has no node until its first session
    opens. That had always cost one repeatable message. A bundle, however, is compressed against its predecessors, and the decoder silently skipped all that followed the gap.
    A transport test reproduces the order; that it caused this stall is inferred from the event logs. The order is fixed, and a gap now closes the session.
    The simulator could not find it, because its network keeps the contract that the transport broke.
15. Two messages had gained fields without a new protocol version. Raised.
16. Of seeds 7,300,000 to 7,319,999 at 0c5434f, none broke a safety rule, and seed 7318136 made no progress for 300 s. The fault that damages codec versions draws
    for each chunk, with probability 1/2, and that version had 9 chunks: all of about 660 attempts were refused, rightly. The test is unchanged.

## Fifth pass (commit 20d7a37)

| | new promise | how it was checked |
| --- | --- | --- |
| R | One join address is enough | Every worker named the same seed; 72 started at once |
| S | A stage on one replica keeps committing while others catch up | Commit gaps |
| T | `stop` names the last commit | Its output against every commit log |
| U | A move pauses no commit and gives up no needed copy | Gaps around each move; B. A worker was killed within 0.15 s of its first move, and restarted |
| V | With one computing site, commits reach a second site, and its loss costs only time | B and F |

The recorder and the checker were written anew from the manual. 24 one-core machines in three sites had the same links as before, and a 25th polled `status`. Runs F (moves after 6 s)
and S (`update_delay = 1`, no moves) shared the machines for 3.5 minutes. Run L followed for 4.5: two stages, 32 microbatches and three workers per machine, so that one site
computed. Median steps: 0.77, 0.51 and 0.78 s. Edits of a rehearsal's data (digests, missing copies, a microbatch counted twice, codec digests) were all reported.

| fault | gap in F, s | gap in S, s | remarks |
| --- | --- | --- | --- |
| Power loss of two machines, which return empty after 26 s | - | - | S's stage 6 commits on one replica, also while the two catch up |
| 3 stale disks | - | - | |
| Power loss of all | 7.9 | 9.7 | Logs end at the last reported step; every state is on two or more disks, in S in three sites |
| East cut off for 12 s | 13.4 | - | F: each side names the other's stages |
| West paused for 8 s | 10.6 | - | |
| One-way: nothing from east reaches central for 12 s | - | - | |
| Power loss of central, which returns empty | 27.8 | - | F replays |

| fault in L | gap, s | remarks |
| --- | --- | --- |
| Start through one seed | | First commit after 7 s |
| Power loss of the computing site, which returns empty after 20 s | - | East takes over |
| Power loss of all, and 9 stale disks | 5.5, 9.8, 4.7 | Every state is on 18 or more disks in two sites |
| Central paused for 10 s | - | |
| Links at 15 Mbit/s from here on; central cut off for 25 s | 4.3, 4.3, 15.7 | Both sides advance. The last gap is the wait of finding 12, and status says so |
| Power loss of all | 23.5, 7.9 | Every state is in three sites. The gaps wait for a copy in a second site |

F committed 188 steps, S 345 and L 207. All 27,792 lines of `commits.jsonl`, 3,214 status replies and 312 commit logs agree with `farpipe train` of the same binary, as do 1,899 of
1,906 checkpoint files (see below). No status went back. Each of the three stops named the last commit and ended every worker with status 3. Of 29 moves, 19 were interrupted by a kill. No gap at
a move exceeded 2.4 s, except at the seven that fell at the partition, the replay and the wait above.

No promise was violated. Findings:

17. **Status shows a standby site as `catching_up`** whenever it is two steps behind, which is normal there. `state_step` tells that from a real lag.
18. **Only a second site is waited for.** A third can stay behind: 18 s after central returned empty, the last commit was not yet on its disks.
19. From reading the code: a worker with a state starts alone only once every join address has failed, and these are now tried in turn, with backoff. With six silent addresses that takes
    about 17 s, unless another worker dials it first.
20. Commit ddc993c narrowed a failing test of the sessions at a start, from all workers to seeds without another role, which is less strict. The original passes at 20d7a37, with
    46 sessions at 120 workers and 79 at 240 against its limit of 80, and is restored. So the busiest worker's sessions at a start still grow with the joiners.

Mistakes and limits of the check:

- The seven other checkpoint files were empty. The harness had restored three stale disks without `fsync`, 10 s before a power loss, and only those disks had such files.
  `farpipe verify` failed on exactly these three of 312 directories, and the workers reported truncated files at their start.
- Event logs were copied only before a wipe and at the end, so the power losses took many. Checks D and E saw the updates of 58% (F), 74% (S) and 12% (L) of the committed states; check A covers the rest.
- `verify` saw one directory at a time. No run reached its last step, and slow, full and hung disks were not repeated.
