# A dispute outlives its evidence

## The problem

In 0.2.0 a disagreement existed only in a leader's memory, and then as an anonymous "repeat the work". Three faults followed:

| fault | how it showed |
| --- | --- |
| The faulty replica restarts first, or the healthy one pauses, after a disagreement. It is then the only replica, and is trusted | Wrong gradients were committed |
| Exclusion required equal inputs, and the gradient norm stood for the total. The suspect computes that norm in floating point | A worker that rounds toward zero was excluded in 0 of 32 runs; 0.1.0 excluded it in 13 of 24 |
| A disagreement with a lost worker was repeated without limit, but one between two stages ended the run the second time | Seeds 88208783 and 88218247: healthy workers exit after the faulty one has died |

## Suspects

Workers that differ on equal inputs are recorded at once, in a table that is gossiped and saved but does not change the epoch: a new
epoch would discard the results that a third vote needs. A suspect's machine never confirms itself. One audit by another machine, of the
disputed step or a later one, clears it.

Three tests of 0.2.0 required that the healthy survivor of a disagreement finishes alone. Its evidence is the same as that of a faulty
survivor, so one of the two behaviours had to go.

| option for a lone suspect | result |
| --- | --- |
| Mark only the disputed step | The suspect is trusted again one step later. Not built |
| A setting that names the worker to trust or to exclude | It stays in the configuration and covers later disputes too, and a lost contributor has no name. Not built |
| Stall until the operator adds a replica | Built first. It gives up promise 4 although other machines are idle |
| **Another machine of the run hosts the stage as an auditor** | Chosen. The three tests pass unchanged. With the paused replica's remembered results, the auditor even completes a majority. Only a run without such a machine stalls |

At first, two running replicas that disagreed twice still ended the run, as in 0.2.0. With a faulty worker in every seed, 10 of 2,000
then failed, because that worker also hosts secondary stages. It ended the run in one stage before another could outvote it, or it was
excluded and left its opponent a suspect. Now a third machine is recruited, every dispute gets six repetitions, and an exclusion clears the opponents.

A sum's provenance now hashes its samples' inputs separately. A survivor that gets another result from *other* inputs is no suspect,
or a faulty worker would make suspects in its neighbouring stages.

## Equal inputs

The norm was there because a provenance does not cover the merging of sums: a healthy replica may get a total that a faulty one merged.
A hash of the total's bytes does not work, since replicas hold different encodings. The update now hashes each block of 64-bit integers
as it decodes it. A worker whose hash differs is not excluded, but it is a suspect, so nothing that it computes avoids an audit.

With real processes, of which one rounds toward zero, that worker was excluded in 16 of 16 runs. With its site also partitioned for up to
3 s, it was excluded in 14 of 16; the other two finished without an error. All 32 had the digests of `train`.

## The deleted planted bugs

The campaign could not find them, because an audit nearly always ended before the copies did, and the faulty worker's own audits exposed it
as well. It now loses the requests for audit inputs in both directions for 5 s, and pauses a healthy replica that holds a wrong state while
the others commit. The rates are still low, so `plant_bugs.py` gives these bugs 2,000 seeds, each with a faulty worker.

| planted bug | failing seeds |
| --- | --- |
| A commit without the audit of its total | 5 of 2,000; without the delayed audits, no wrong commit in 1,000 |
| An exclusion for other inputs | 6 of 2,000 |
| A suspect that commits alone | 7 of 400 |
| A commit with one copy | 63 of 400 ordinary seeds |

A later run of the whole script found 13 of its 14 bugs. "An exclusion for other inputs" passed all 2,000 seeds, probably because the other replicas had dropped the disputed
state before the paused one reported again. The campaign now slows them for 3 s in half of the cases, and seed 124 finds that bug. The rarest of the others is the commit without the audit of its total, at seed 320.

## The eight failing seeds of 0.2.0

| seeds | cause | fix | directed test |
| --- | --- | --- | --- |
| 88220130, 88212155, 88216785 | The coordinator was the last worker by site, *stage* and name, and its orders change the stage of a worker without a home stage. Two workers displaced each other every millisecond. Each round asked a donor for a state, and up to 30,000 reads were queued ahead of its commits, with no timeout because the disk made progress | The choice ignores that stage, and at most four reads are submitted; abandoned ones are dropped | `CoordinatorChoiceTest`, `DiskQueueTest` |
| 88203115, 88222589 | The next stage kept the dead worker's activations and codec version, and recomputed each refused gradient from them. No task completed, so no audit saw it | A refusal that recurs is a dispute | `WhatAFaultyWorkerLeavesBehind...` |
| 88208783, 88218247 | See above | Any disagreement ends the run the sixth time, with doubling delays | The same |
| 88210061 | A second site counted only if it had the parent state. With a commit interval above 1, a replica that was one step behind did not count | It counts if it has the last commit. That is the old rule at an interval of 1 | `SecondSiteTest` |

A wrong guess: that the refusals came from a codec version which the faulty worker derived differently from an equal state. Versions are
stored in the state, so they cannot differ, and votes on codec digests were not needed.

## Validation

Two of 4,000 seeds with a faulty worker committed a wrong record with the right states. Stage 0's validation messages, computed from a wrong
state, outlived the worker that died with it. Each validation message now carries the sum of the digests of the states that it has passed.

## What further seeds found

| seed | cause | fix |
| --- | --- | --- |
| 8810730 | A chunk for a worker's earlier process matched a request of the new one, whose counters had started from 0 again | Generations start at a random value |
| 8614975 | A replica had loaded a committed state, and then every holder of that commit record left. It never computed the update that it had to confirm | That is a dispute, so the work is repeated |
| 8821053 | A run of 1.8 s finished in one site before that site had met the others | For 3 s, one site is no mirror while an address in `--join` is unreached |
| 8732998 | Sums that were damaged in transit again and again counted as a dispute, and ended a healthy run | A wrong checksum does not count |
| 202110225 | Passed, but took minutes: 370,000 floods a second. Orders can declare the coordinator slow, which changes the coordinator, whose stored orders then applied again | A worker forgets the orders of the previous coordinator |
| 8811865 | The checker dated a state from its first computation, although a replay had dropped it | The checker follows the time since when it is held |

A failed guess: delays that double six times add up to 630 s, so a run without a majority seemed to hang. They now stop at 8 times the first.

## Why a lone suspect must stall

0.2.0's campaign required a healthy replica H to go on alone after it had disagreed with a faulty replica F, which then died. Take two
runs, in which H and F are the only machines that can host the stage and agree on everything up to step n - 1:

| | step n on H | step n on F | then |
| --- | --- | --- | --- |
| Run 1 | The right state x | The wrong state y | F dies |
| Run 2 | The wrong state y | The right state x | F dies |

No other machine has computed step n, and a digest does not show whether it is right. So what remains of both runs is the same up to the
names x and y: one machine with one result, the record of another result, and an equal history. Repeating the step on H gives its own result again
in both. Replaying a committed step proves nothing either, because a fault may depend on the data or begin at step n. A rule that commits H's result in run 1
therefore commits y in run 2. That is the wrong commit of 0.2.0, and the planted bug "a suspect that commits alone". The old test
demanded run 1's commit and had no run 2.

The campaign now excuses a stall only if it can show these premises without asking the protocol (`DisputeRecord`):

1. The faulty worker is down, and only one other machine has the data for stage 0.
2. The events show that both computed results for one step of one stage.
3. The survivor never learned of an exclusion of the faulty worker.
4. Since then, no step was committed whose update and a microbatch of that stage the survivor and a third machine both computed.

The status must also say why the run waits. The run must then commit nothing for 30 s, through a restart of the survivor. Only then does it get a machine.
Every other stall fails after 600 s, as in 0.2.0. Run 2 is in the same campaign: after a stop without a majority, the faulty replica returns first.

## Wrong additions of sums

A total that missed its linear checksum was refused and fetched again, from the same faulty replica. After six repetitions of the step the run ended, although
any number of healthy replicas were there. An audit does not see this fault: the worker's gradients are right.

| option | result |
| --- | --- |
| Votes on each sum, as on microbatches | A partial sum reaches only its parent, so a third vote needs new assignments and messages. Not built |
| Repeat the step with every replica adding all leaves | Quadratic traffic, and a fault in merges alone is never found. Not built |
| Decode every sum after encoding it | Adds a decoding to the critical path of every healthy step. Not built |
| **Follow a refusal back to its origin** | Chosen. It needs no message: a repeated request already says that the last copy was refused |

A merge now checks its additions, which costs one more sum over a block that is in cache. A source verifies a refused sum before it serves it again. If the sum is wrong,
a replica that only relayed it refuses it in turn. One that computed it from verified terms has contradicted itself in exact arithmetic, as has one whose correct terms give a
wrong total, or whose encoding does not survive a round trip. That needs no majority, so it excludes itself. A fault in encoding that a
fault in decoding cancels is still an ordinary dispute. The addition of a microbatch to a worker's own sum remains unchecked.

Reading this code showed a way to a wrong commit. A replica that cut a shard from a whole total gave it a new checksum without checking the old one. It now decodes
the other blocks too. Feedback is verified on arrival, like sums, and damage in transit is a `ChecksumError` instead of a message with the word "checksum".

The simulator replaces `AddSumBlock` and `EncodeSumBlock` at link time. With 2, 3 and 7 replicas and each of three defects, the worker is excluded and no
dispute times out.

## Forks with a faulty worker

Every third faulty seed now also forks and rolls back, often just after wrong bits have entered a state. Of the first 600 seeds, 12 failed, then 3 of 960, and 2 of 1,440 new ones.

| cause | fix |
| --- | --- |
| The simulator gave the faulty worker another definition, and a fork refuses states with another definition's text | In a fork, its definition is wrong only while a job runs |
| `verify` reported a divergence where a fork deleted a state that its parent's audit had discarded | In a fork, the deletion of a state up to its origin is no evidence |
| A worker that rounds wrongly parses the origin's definition differently, so it cannot load that state. Its second failure ended the whole run | A worker that cannot load a verified state exits alone |
| **A wrong commit** (seed 700000938). The fault changed only stage 0's update. Its worker passed an audit as a guest of stage 1, which cleared it, and then committed stage 0 alone | A suspicion names the stages of its disputes. An audit elsewhere ends it only for the other stages |
| Workers that started together, also into a fork, trained as two groups for up to a second | A matter of [joining](joining.md); the checker does not excuse it |

## Machines

Copies and votes are counted by the kernel's boot ID, which containers share and clones of a disk image do not; `/etc/machine-id` is the
opposite in both. Where the reachable disks or a stage's replicas are on one machine, workers count as before, so a cluster on one
machine still audits its cores. A stage whose two replicas share a machine now waits for a joiner on another one to load its state.

## Replay against the log

A worker kept 2,048 records in memory, and took any older state as valid. It now keeps every step's state digests, 16 bytes per stage:
13 MB after 100,000 steps of 8 stages. Reading old records on demand would have bounded that, but makes validity three-valued in every caller.

## The last 88,400 seeds

Nine failed, on a build from shortly before the last protocol changes, which shift what a seed does. None committed a wrong step.

| seeds | cause | fix |
| --- | --- | --- |
| 212131840, 212161473 | With a full activation budget, a stage that had finished its step never repeated the forward pass that its neighbour waited for | A microbatch that is recomputed on demand may run unstored. The seeds themselves were not rerun; `recomputation_test` stalls without the fix |
| 212242989, 212141692, 212171429 | Replicas relayed sums unchecked, so one damaged copy was served to every retry. The provenance had no checksum | A sum is verified on arrival, and only a damaged one is fetched again |
| 212170665 | Guests came and went every 224 ms, and each new leader restarted the 3 s wait for other sites | The wait counts from the worker's start. The oscillation is not diagnosed, and the fix has no directed test |
| 212241095 | The only worker that could host stage 0 had a slow network, so the coordinator left it out | It is left out only while every stage has a replica. The seed was not rerun; `slow_host_test` covers it |
| 212153708, 212110725 | See [rare-stalls.md](rare-stalls.md), also for 320008410 and the oscillation above | |
