# Independent check of release 0.2.0

This repeats the [earlier check](independent-check.md) on the new scheduler, transport, commit interval and forks. Its author wrote none of the
code, and derived the recorder and the checker from the requirements and the manual. The same script ran twice: pass 1 on commit 8953ecd, and
pass 2 on 4e34248. Commit a295d6c, which keeps every site of a small cluster computing, came later and was not checked.

## What is promised

| | promise | source | how it was checked |
| --- | --- | --- | --- |
| A | Every run has the digests of `farpipe train` | guarantees | Digest, loss and validation loss of every line of every `commits.jsonl` and of every status reply, against `train` |
| B | A commit is durable for every stage, on two disks, and in two sites where the stage has them | promise 1, commit rule | After each power loss and before the restart: `verify` on every directory, and the holders of each stage's checkpoint of the last step that any worker had printed |
| C | Commits are reported in order and never go back; a torn `commits.jsonl` is restored | formats | Each file counts from 1 without a gap; no worker's status shows an earlier commit of the same run |
| D | A message with an unknown codec version is refused and recomputed | promise 2 | Provoked refusals, then A |
| E | Every microbatch counts exactly once | promise 3 | Implied by A; `verify` on all event logs together |
| F | Training advances while each stage has a reachable replica. Otherwise it stalls, names the stage and resumes by itself | promise 4 | Every commit gap over 4 s against the faults in force and the status replies |
| G | A slow, full or hung disk is bypassed and shown; with no working disk the last commit stays intact; an empty disk catches up | requirements, monitoring | F, the alerts, and A |
| H | A fork has the digests of `train --fork-at`, and a worker that was away switches when it reaches one that has switched | steering | A fork during a partition; all final logs against the forked reference |
| I | A run of 0.1.0 continues with the same digests, has its checkpoints pinned, and can be forked | steering, retention | The reference is `train` of 0.1.0 |
| J | Exit status 0 at the end and 3 after `stop`, which names the last commit; no healthy worker fails or is excluded | deployment | Every exit status, and the output of `stop` against the logs |

## Method

Nine one-core virtual machines formed three sites of three. Every machine delayed its packets by 10 to 18 ms, lost 1% and reordered 3%, inside a
site too. Three runs shared the machines, so that each fault hit all of them. The model had hidden size 64, and a step had 12 microbatches of
128 tokens.

| run | workers | settings |
| --- | --- | --- |
| P | No `--stage`, 5 stages; a worker hosted up to 5 | Defaults, so int8 |
| U | 3 stages, each in every site | Started by 0.1.0 |
| K | 3 stages, each in one site | `commit_every = 3`, `update_delay = 1` |

Each machine recorded its workers' output, exit statuses and status replies outside the file system that the faults hit.

| time, s | fault |
| --- | --- |
| 1, 160 | Every worker of P and K is told through `--fault-fd` to give its next activation an unknown codec version |
| 1 to 11 | U is stopped with 0.1.0 and started with the new release |
| 20 to 46 | One disk per site fails: 20 operations per second, full, and hung (a frozen file system) |
| 56 | Power loss of all machines. Each worker was paused first, as soon as its commit log grew |
| 85 to 115 | One site is cut off. At 97 s the other two fork P with half the learning rate |
| 135 | Power loss of all, as soon as `commits.jsonl` grew. One machine returns empty |
| 160 to 172 | All nine disks are full |
| 185 to 197 | One-way partition: nothing from one site reaches the others |
| 210 | Power loss of all, as soon as a checkpoint was being written |
| 232 | U is forked to end 20 steps after a snapshot |
| 258 | `farpipe stop` for P and K |

Later faults ran up to 17 s behind this schedule. A worker whose file did not change within 3 s was paused then. A changed digest and a removed
line in a copy of the record were both reported by the checker.

## Results

No promise was violated in either pass.

| | pass 1 | pass 2 |
| --- | --- | --- |
| Last step of P, U and K, equal on all nine workers | 239, 560, 534 | 153, 284, 378 |
| Step at which U was upgraded | 298 | 47 |
| Lines of `commits.jsonl`, from four copies per worker; all equal the reference | 19,223 | 13,064 |
| Status replies; none differs from the reference or goes back | 2,535 | 2,458 |
| `verify` of one directory; all pass | 108 | 108 |
| `refuse` events that survived in the logs | 4 | 12 |
| Pauses before a power loss that a write triggered, of 81 | 59 | 28 |
| Fewest disks with a stage's state of the last printed step, after a power loss | 2 | 2 |
| Fewest sites for the same in U | 2 | 2 |
| Commit gap at a power loss, of which about 7 s pass before the restart | up to 16 s | up to 12 s |

- The slow, the full and the hung disk together caused no gap over 4 s, and status named the last two. With all disks full, the runs waited for
  "more durable copies", and resumed by themselves. In pass 2 a few steps still committed then; deletions free space, and the harness refilled it only every 0.3 s.
- U advanced on both sides of both partitions. K stalled, named the missing stages, and resumed.
- The three workers that were cut off during P's fork switched to it as soon as the partition ended.
- The power losses left zeros or half a line at the end of many `commits.jsonl`, and every one was whole at the end.
- Every worker exited with 0 at the end of U and with 3 after `stop`, which named the last commit each time.

## Findings

1. **Workers without `--stage` keep most stages in one site.** At the first power loss of each pass, every stage of P had all its copies in one
   site. That follows the commit rule, since no second site had a replica. But a site outage then costs `runtime.replay_delay_ms` and a replay from a
   mirrored snapshot: the six workers committed nothing for 19 and 20 s, until the fork, and the three were still replaying after 30 s. Snapshots were
   12 steps apart here, and are 100 apart by default. A run that must outlive a site without a replay needs `--stage` replicas in two sites, as in U.
2. **Status can name a consequence instead of the cause.** For 10 s of that gap in pass 2, the six workers said that stage 0 was waiting for "the audit of its
   replicas' results", and then began a replay. The cause was presumably stage 1's state, whose replicas had all been in the other site.
3. **A worker that catches up prints wrong rates,** up to 109,510 tokens/s in a run of about 1,000, for the commits that it learns of at once.
4. **`farpipe fork` can list a worker as not switched that has switched.** In pass 2 one learned of the fork from a peer while the command ran.
5. In pass 1, K had two intervals of 6 and 8 s between commits, against about 1.5 s, in which its last stage waited for microbatches. One followed a refusal and the
   start of the packet loss, and the other no fault. The cause is unknown.

## Not covered

- Promise 5, faulty hardware, NaN, damaged or stale disks, clock skew, and the permanent loss of a site.
- Link rates were not limited, and links between sites were no slower than those inside one. States had a few MiB, so no transfer took long.
- The refusals came from the worker's own fault hook. No real version skew occurred.
- Check B compares checkpoint names across machines and contents on each machine; `verify --all-workers` never saw all checkpoints together.
- Power losses and forks left the current run's event logs with the microbatch lists of only 4 to 49% of the committed states, so E rests on A.
- A pause precedes each power loss by a few seconds, so it fixes where the worker was, but a write that had begun could complete.

Two changes came after the second pass and were not checked on separate machines: small clusters give the solver no throughputs, and a wrong state of a committed step is
reloaded instead of ending the run.
