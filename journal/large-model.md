# The 1.3B shapes

## Problem

Everything was tuned on states of 30 to 50 MB. At the 1.3B shapes they have 1.7 to 2.4 GB, so any pass over a state takes about as long as
a timeout, and any spare copy in memory costs gigabytes. [docs/benchmarks.md](measurements-0.1.0.md#13b-shapes) has the setups and the current
figures. No fault changed a digest, before or after the changes below.

## What the first runs showed

Eight machines, one per stage, at commits b3762aa to 38e0871, before streaming. A step took 54 s (43 to 65) on 4 cores per worker and 8 for the
last stage, with `activation_memory_mib = 512`. On 8 cores with 4,096 MiB, one step took 28 s without its commit, and an update 4.5 to 6.4 s. A copy
took 5 to 75 s. A run with two crashes and a joiner had the 9 digests of an unbroken one; neither was compared with `farpipe train`.

- **A state over 2 GiB never arrived.** The receiver reserved at most 2 GiB, so near the end its vector doubled. Copying 2 GiB into fresh pages
  blocked the protocol thread for 6.5 s, both neighbours closed their sessions, and the transfer started again from zero: 4,117 MiB received
  without completing a state of 2,303 MiB. Reserving the announced size fixed that, and still serves sums.
- **A restart looked like a disk failure.** `Store::Open` read and hashed every checkpoint in one disk job, 11 to 25 s on 7 of 8 workers, against
  a timeout of 10 s. Copies go to the worker with the oldest disk error, so all stages chose the one without: 18.7 GiB of memory there. A
  joiner then got 7 states at once over 200 Mbit/s, and nothing committed in 310 s. `disk_timeout_ms = 120000` hid this.
- **A restart read a checkpoint up to three times,** 8 s each.
- **A joiner dropped two transfers** that were three quarters done, 121 s in all.
- **A commit waited 92 s for a joiner** as its second disk, where a neighbouring stage needed 11 s.
- **Memory was 7 states, plus one for each copy in transit.** The free-space check asked for 6.2 GiB where a worker used 15.0.
- **Copies set the step time of a stage with one replica:** 40 s of computing, commits every 50 to 77 s. That is the network, and remains. A
  second replica needs only the gradient sum, 223 MB on a middle stage, so stages of this size should have two.

A wrong guess: stages 6 and 7 exchanged states at only 25 MB/s, the only pair that sent in both directions, so acknowledgements queued behind
data were suspected. Plain TCP between the same machines gave 24 MB/s.

## Timeouts that measure progress

| option | verdict |
| --- | --- |
| A timeout that grows with the state | Needs a guess of the disk's speed, and finds a hung disk after minutes |
| Long jobs that report progress through a shared counter | A commit record still waits behind 2 GB, and the simulator, whose jobs are atomic, would never run the new path |
| **One job per block of at most 32 MiB** | A finished job is progress, so `Disk` is unchanged. Commit records pass between blocks, and the simulator crashes between them |

Reader and writer keep no file open between blocks. The last `close` of a deleted file frees its extents, which took about 0.5 s for 2 GB as an
`unlink`, and on a hung disk never returns; the protocol thread must be able to drop a transfer. An error of a delayed write might not be
reported to a later descriptor, so every block is synced, which also keeps the last `fsync` short.

The block's header is read again each time. At first that was 64 KiB, which a test of the bytes read caught once verification used small
blocks (4.8 states for 4 checkpoints). Headers are now limited to 4 KiB.

**The price:** a slow disk no longer fails, so as the target of a copy it set the rate of commits: 80 s a step in simulation, on a disk that
writes a state in 40 s. Replacing a slow target was rejected on paper: if every disk is slower than the network, each is tried for 10 s and no
copy completes. A target now reports when its disk has held up a copy for the timeout, keeps its order, and one more worker gets the same
order: under 20 s a step. The first version chose a joiner for that, which another test caught.

## Opening without reading

| option | verdict |
| --- | --- |
| Verify everything in blocks, then join | No false timeout, but the run waits for snapshots and other stages' copies |
| Offer only verified checkpoints | Until its turn comes, a snapshot looks unmirrored and the last commit lost, which starts copies and a replay |
| Offer everything at once | A file damaged while the worker was down could be one of the two copies of a new commit |
| **Offer committed checkpoints at once, uncommitted ones once verified** | A committed checkpoint had its receipt before, so offering it permits no deletion that was not permitted already |

The background pass starts with the worker's own stage from the last commit on, and keeps those bytes. They become the replica's states without
a copy, so each checkpoint is read once, whenever the leader's order comes.

Serving from disk without loading first opened a hole: a donor with a damaged file would be refused for ever and, as it still listed the file,
prevent the replay. The donor therefore hashes what it sends, and deletes the file instead of sending its last block.

## Streaming

Chunks of a copy queue up for the disk thread, which hashes them and writes them with direct I/O. The receiver holds the donor back while
8 MiB are queued. Mirroring a state of 4 GiB between two nodes in one process peaks at 29 MB of resident memory, the test program included.

A joiner's state does not go through its disk. It needs the state in memory anyway, must work with a failed disk, and would have to read
2 GB back. So its chunks go into the buffer that becomes the state, and a compute thread hashes every 32 MiB.

A review found a bug that 30,000 seeds had not. State chunks left the receiver before its check of the epoch. So a copy that was ordered before
an audit's verdict, and began to arrive just after it, was stored under the new epoch: a valid receipt for void work. The check now comes first,
and has a test.

A partial file is not resumed after a restart. It would have to be read and hashed again, to save a transfer of about 80 s after a crash.

`farpipe verify` read whole states too, one per thread: 6.3 GB and 4.9 s on a two-stage run, now 38 MB and 2.5 s.

## Where copies go

Leaders choose independently, so none knows a worker's load. The worker says so itself: it is *overloaded* for a stage if it stores copies for
two nearer ones, or is fetching its own state. It still obeys, so safety and progress do not depend on the flag. An overloaded worker ranks
like one whose disk error is 60 s old: ranking it below every error could make commits cycle through full disks, and above them is the
original failure. Both conditions expire after 120 s.

Ranking a stage's own joiner last was not enough. A test with a slow joiner still committed nothing, because the *other* stage had chosen it.

A stage whose two replicas are in two sites has two snapshot copies. That was listed as a defect, and is none: the design asks for a copy in a
second site.

## The joiner that started again

The first idea was to let a nearly complete transfer finish. It gains nothing: after a restart the donor has states 3, 4 and 5 from its disk but
no totals between them, so a joiner with state 3 must fetch 4 and 5 whole. The mistake was the first choice. A joiner now starts with the
newest state that no total leads to, if another replica has the base state and no audit waits for it.

## Commits while a joiner catches up

Commits waited for the joiner of a stage with one replica, because it is the only possible auditor ([simulation.md](simulation.md)). In the
two-stage run at ad67165 that was a gap of 122 s, of which the state took 97. (That run saved a state in 0.6 to 1.6 s, copied it in 5 to 10 s,
and committed 33 s after the kill.)

| option | verdict |
| --- | --- |
| Always wait | Protects nothing if the stage's earlier steps were not audited either |
| Never wait | A faulty worker that starts before its peers commits its first work, and a slow joiner never becomes current |
| **Go on if the replica has committed alone: 8 steps, then one for every two that the joiner applies** | The lag shrinks at any speed of the joiner, and audits resume within 16 steps |

The two-stage run then had gaps of 21 to 31 s during the transfer, which took 116 s, and at most 47 s until the joiner computed, 356 s after its
start. It has 2 short microbatches, so a step is mostly its update and the joiner gains little per step. The load average was 39 to 355.

## The joiner that discarded two complete states

The first run of eight stages with streaming, at dbe8d70, had the 10 digests of `farpipe train` when it was ended. All workers were killed while
step 4 was being copied; stage 2 had not saved it and computed it again, so the next commit came after 86 s. Then a replica of stage 7 joined, and
315 s later it had received 7.2 GB and had no state. Its memory had fallen twice, each time within a second of a `delete` event on stage 6.

The donor was stage 6's worker, which holds stage 7's copies. Since commits now went on, the checkpoint had expired, and only the open transfer
kept the file. After the last chunk the donor deleted it. The leader kept the order for a state that nobody lists only if its donor was a
*replica*, so it ordered a newer state while the joiner was hashing the last block. Any reachable donor now counts.

No test had seen it: the donor is drawn at random, and a simulated hash took 10 ms, less than the order's way across the link. With a slow
joiner, 2 of 8 seeds reproduce it. The second run, which measurements-0.1.0.md reports, had the same donor, and its joiner loaded the first state
that it fetched. It received 3.29 GB in 146 s, 180 Mbit/s, of which 0.87 GB were totals.

Most commits of both runs waited for the copies from stage 6 to 5 or from 4 to 3, at 17 to 68 s each in the second. Plain TCP on those pairs gave 20 and
51 MB/s in 4 s, which is 85 and 33 s for a state.

## Memory of a computing worker

Peak resident GiB in the two-stage run, one run each on a loaded machine:

| build | stage 0 (state 1.91) | last stage (2.25) | joiner of stage 0 |
| --- | --- | --- | --- |
| Before streaming | 12.9 | 14.5 | 8.1 |
| Streaming alone | 11.1 | 13.9 | 8.4 |
| Also: a step's packed weights freed at its update, and the block cache's slack capped at 256 MiB | 9.2 | 11.4 | 9.2 |

The last two changes were measured only together. By arithmetic, the first saves two sets of packed weights (1.6 GiB on the last stage) and the
second 1.2 GiB. The joiner's peak depends on how many states it computes before the commit passes, and was not investigated. What remains of the
5 states: three states, the 64-bit sum (0.7), one set of packed weights (0.4), and rounded gradients, encoded sums and activations.

Five states looked like the bound, until a run with a small vocabulary and full microbatches took 5.9 beside its activations. A Muon matrix has
8 bytes of state per parameter and an AdamW table 12, while sums and packed weights cost the same for both. (Its states had 1.26 and
1.29 GiB, and its peaks were 8.1 to 8.6.) The bound became 6 states, plus activations and a rounded gradient per thread.

The run whose joiner never caught up stayed within that: 12.4 GiB of 17.0 on stage 0, 11.7 to 12.6 of 14.2 on the middle stages, and 17.2 of 20.8
on stage 7. But every run so far had one computing replica per stage. A `Reduction` holds its own sum, each peer's and the merged total, and all of
them stayed for up to 8 steps while any replica lagged. `benchmarks/large_model/lagging_replica.toml` has four replicas, and a bound of 3.09 GiB by
that formula. Alternating runs, at load averages of 35 to 115, with equal digests:

| build | the largest worker's peak, GiB | median step, s |
| --- | --- | --- |
| All sums kept | 4.49, 4.33, 4.45 | 5.8, 6.0, 6.8 |
| **Only the merged total kept for steps before the base step** | 3.53, 3.42, 3.52 | 5.6, 7.0, 7.0 |

It costs each replica one merge per step while another lags; on that machine the step times cannot resolve it. The base step keeps its partial sums,
because its plan still has replicas that are receiving them. Even 3.5 GiB is above 6 states, so the bound is now the sum of the buffers that can
exist, with no fitted factor. It is loose for a stage with one replica, about twice the peak, but a worker cannot know at start how many peers it
will have. For that reason it only warns, and refuses to start only below what one update needs.

Dropping the committed state from memory would save one more. It is needed only to repeat a task of the next step, but the leader's view of who
is current rests on it, and a repeat would first wait for the disk. Mapping the checkpoint instead would turn a disk error into `SIGBUS`. Neither
was built.

A repeat with link pacing, at a load average of 126, had the same digests and peaks, and the joiner's state took 96 s. No timeout fired, although
one copy took 33 s instead of 5 to 10.

## A hung disk at restart

Such a worker said `training`, with no commit, for 10 s. It now says `starting` until it has read or fetched the commit log. It had also not
exited on `stop`, on a frozen file system. With a disk thread that blocks on a FIFO it does exit, which is now a test. The likely cause is a
thread in an uninterruptible wait, which keeps the process until the call returns; that was not confirmed.

## int8, power losses and a fork

Two runs of `configs/1300m.toml` at commit 39f69fa, with `training.steps = 99` and `training.microbatches = 4`, so 8,192 tokens per step, in int8
and with the derived commit interval of 25. Each was forked at commit 25 with `training.steps = 27` and `optimizer.learning_rate = 0.01`.
The machines were virtual, with AMD EPYC cores (AVX-512 VNNI) and 4 GiB per core, in one site whose network was made of tunnels. Speeds
vary between such machines, and each figure is from one run. Memory is `VmHWM`, and disk writes are `write_bytes` of `/proc/PID/io`.

| | 8 workers with `--stage` | 4 workers without |
| --- | --- | --- |
| Cores per worker | 5; 6 on stage 7 | 8 |
| Stages per worker | 1 | 2 to 5 |
| Faults | Two power losses, a full disk | None |
| Seconds per step, steps 2 to 25: mean (range) | 22.6 (20.8 to 24.5) | 35.8 (26.3 to 53.3) |
| Tokens/s over those steps | 363 | 229 |
| Busy cores per worker | 1.9 to 2.9 | 3.5 to 4.9 |
| The last update of step 25 to its commit, s | at most 51 | 41 |
| Peak memory of stage 0; 1 to 6; 7, GiB | 10.4; 8.7 to 8.9; 12.4 | 17.7 to 25.1 per worker; 29.3 after the fork |
| The bound that those workers print, GiB | 24.9; 19.8; 27.7 | |
| Disk writes through commit 25, MB per step and worker | 58 to 198 | 198 to 328 |
| The same for all workers, GB per step | 1.04 | 1.08 |
| `farpipe fork`, s | 1.5 | under 2 |

States have 1.90, 1.36 and 2.07 GiB. Nearly all writes are the checkpoint of step 25, once on its stage's disk and once on another. A worker
wrote under 0.2 MB in the steps before it, so an interval of 1 would write about 25 times as much. The steps go on while the copies are made.
With 4 microbatches in 8 stages the pipeline is mostly empty, so these rates are not comparable with the 290 tokens/s of release 0.1.0, which had 8
microbatches and a commit at every step.

**Power losses.** Each one killed all eight workers and dropped their unsynced writes. The first came within a minute of commit 25. It left
`commits.jsonl` empty, the restart restored it from the commit log, and stage 0 had updated step 26 again 36 s after the restart. The second came
while the fork's step 27 was being copied, with partial files on four disks, one of which was full. The run finished 98 s after that restart.

**Digests.** All 12 workers of both runs list the same 27 commit digests. `farpipe train` was not run, because it needed 57 GiB at these shapes and the
largest machine had 32. So the reference is the run without faults, which divided the stages and microbatches differently.

Two settings were outside the documented sizing:

- The check at start asked for 32 GiB of disk, and the disks had 7.7 and 23.7 GiB. It counted six checkpoints although the run has four
  checkpoint steps; commit 700c654 limits the count. Each state directory was created on a larger file system and then moved, since a restart only warns. The peak use was 2.8 to
  7.7 GiB in the first run, where one disk filled up, and 15.4 to 19.6 GiB in the second.
- By the bound, a worker with 32 GiB hosts one stage of this model. The four workers therefore had `--memory-mib 81920`.

The runs showed three more defects of that commit:

- **A worker hosted more stages than its limit,** up to 5 where its disk allowed 3, and the hosting kept changing without any fault. Workers then spent
  their time on fetching states and on a second replica's updates and audits, which is the likely cause of the lower rate.
- **A fork gave workers without `--stage` other stages than those on their disks.** One had stages 0 to 2 before, and 4 to 7 after. So states crossed the
  network, the fork's first step ended after 96 s, and that worker's peak rose from 20.5 to 29.3 GiB.
- **A worker printed no line for its first commit,** which it takes for one recovered from its disk. At an interval of 25 that hides 25 steps.

## Two stages per worker

Two runs of `configs/1300m.toml` in int8, with `training.steps = 99`, `training.microbatches = 32` (65,536 tokens per step),
`runtime.activation_memory_mib = 8192`, and in `[checkpoint]` `commit_every = 3`, `snapshot_every = 9`, `keep_snapshots = 1` and
`history_mib = 0`. Each was forked at commit 9 with `training.steps = 12` and `optimizer.learning_rate = 0.01`. The workers had no
`--stage`. The machines were virtual, with 8 Zen 5 cores and 32 GiB, in one site whose network was made of tunnels with an MTU of 1,500.
The build was 0.3.0+5556aa7be7ce; the second run changed to commit ead3f77 after step 9. Each figure is from one run.

| | 4 workers | 5 workers |
| --- | --- | --- |
| Faults | None | Two power losses, full disks, a stop and a restart on the newer build |
| Stages with a second replica | 0 | 2 |
| Seconds per step: mean (range) | 62.5 (56.0 to 72.8), steps 2 to 9 | 62.4 (55.4 to 70.9), the 12 steps that were not the first after a start |
| Tokens/s over those steps | 1,050 | 1,050 |
| `plan --predict-only` on one of these machines, s per step | 59.1 | 47.8 |
| Its limit from the cores alone, s | 41.4 | 31.2 |
| Busy cores per worker | 5.9 to 6.0 | |
| The last update of a saved step to its commit, s | 65 to 96 | 16 to 64 |
| Peak memory per worker, GiB | 23.3 to 26.1 | 19.2 to 24.4 |
| Disk writes per commit and worker, GB | 5.9 to 7.2 | 3.5 to 6.6 (the first commit) |
| The same for all workers | 26.3; `plan` says 26.2 | 26.2 |
| `farpipe fork`, s | 2.4 | 2.3 |
| The fork to the end of its first step, s | 135 | 133 |

Nearly all writes are checkpoints, so 8.8 GB per step here would be 1.05 GB at the default interval of 25. That was derived, and
agrees with the 1.04 and 1.08 measured above. The slowest copies crossed the tunnels at about 20 MB/s, and the two slowest steps of the first run are those
that overlapped the copies. Its peak was 17 to 18 GiB through step 2, and 23 to 25 GiB by the first commit.

`plan` ignores memory, so it gave every stage two replicas. For eight workers with four threads and one stage each, it predicts 54.3 and 55.6 s, with limits of 39.2
and 36.6. The fifth worker gained nothing, probably because some workers still computed two whole stages. With `--network-cpu-ms-per-megabyte 30`, which
the manual suggests for tunnels, `plan` predicts 145 to 168 s, over twice the measured step. The likely cause is that it charges the copies'
CPU time to one thread; that was not investigated.

**Power losses.** Each killed all five workers and dropped their unsynced writes. The first came 6 s after commit 3, and left every `commits.jsonl`
empty. The restart restored it, and step 4 ended 115 s later. The second came while step 6 was being saved and copied, with partial files on all five
disks. Step 4 ended 120 s after that restart, and commit 6 came after 253 s.

Only a file system of 7.8 GiB could lose writes, and it holds one checkpoint of a worker but not two. So after the second power loss the state directories were moved
to one of 23.8 GiB. As before, they had been created on a larger one, because the check at start asks for 37 GiB.

**Digests.** All nine workers list the same 12 digests and losses: step 9 has `2da0b09a`, and step 12 `49db181a`. `farpipe verify` found no violation
in any state directory, nor in the logs of each run's workers together, where it read only the events since the fork. `farpipe train` does not fit these machines, so the reference is the run without faults.

**A nearly full disk was rewritten without end.** A save wrote until the disk was full, deleted its file, and started again after 1 s. Four of the five
workers wrote 23 to 32 GB each in about 40 s. A save now compares its size with the free space first. Reserving the space with `fallocate` would also stop concurrent
saves from starving each other, but a stalled copy would hold its whole size, and not every file system supports the call. The simulator's file system
skips the comparison, so it still exercises writes that fail midway. The fix has a unit test, and was not measured again at this size.

**The memory bound keeps a worker with 32 GiB to one stage.** The workers had `--memory-mib 86016` to host two. The bound that a worker prints for stage 7 is 33.4 GiB,
more than any worker used for two stages. Its terms, calculated from the formula in `memory_check.cc`:

| term | GiB |
| --- | --- |
| 32 encoded sums: 6 for each of 4 steps, and 8 totals for a lagging replica | 10.6 |
| 3 states | 6.2 |
| A rounded gradient for each of 8 threads | 3.5 |
| 3 sets of packed weights, counted in bf16 | 2.6 |
| The 64-bit sum | 1.8 |
| One microbatch's activations | 0.4 |
| **One replica** | **25.1** |
| Stored activations, for the worker | 7.8 |
| Transfers and the block cache | 0.5 |

A worker counts every stage as the largest, and leaves a quarter of its memory unused, so two stages need about 72 GiB. A stage with one or two replicas holds few of the encoded
sums. A bound that followed the stage and its number of replicas would be far tighter; it was not built.

**Restarts and forks still ignore what the disks hold.** The coordinator does not know which checkpoints a worker without `--stage` has. The three restarts of the second run
fetched 2, 4 and 4 states across the network and its fork 5, although every stage was on two disks. The first step after each restart or fork took about twice as long as a steady one.

## Not measured

On real disks at this size: a slow disk at restart (the simulator covers it), and mirrors. At this size: int8 against `farpipe train`,
more than two replicas of a stage, 64 microbatches, `update_delay = 1` and vector quantization.
