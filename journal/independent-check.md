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
   read or fetched the commit log. Nothing on disk is affected, and other workers answer correctly. **Not fixed.**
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
