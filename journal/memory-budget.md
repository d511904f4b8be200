# Memory is a budget (A17, A202)

## Problem

A worker subtracted a worst case from its memory, and gave the rest to activations. For `fenmark-1300m` on 32 GiB that worst case was 25.6 of 23.1 usable GiB,
mostly 32 encoded sums. So 377 of 512 forward passes ran twice at a peak of 7.3 GiB, and a step took 187 s. With 12 GiB of activations, set by hand, it took 112 s
at a peak of 18.9 GiB (24 machines with 8 Zen 3 cores, one run each). No worker could host a guest. Nor was the estimate a limit: a worker below it only warned.

## Options

Only the last was built; the others were rejected on paper.

| option | verdict |
| --- | --- |
| A tighter worst case, from the stage's replicas | Still reserves what a healthy run never uses: about 15 GiB for the last stage, before any activation |
| Every owner of a buffer reports its bytes | Exact in the simulator, but misses whatever outlives its owner: a state in a slow transfer or on its way to a hung disk, repacked weights, the allocator's free pages, and each future buffer |
| Messages on disk | A second store, with its own faults. A message can be recomputed, and the protocol already does so on demand |
| **Measure what is used, and estimate only what is about to be allocated** | Covers every buffer. The protocol must make progress whatever the measurement says, which the simulator can test with noise |

## Design

`MemoryMeter` adds the block cache's used bytes, a decaying peak of the resident bytes outside it, and a margin. It also limits the cache's mapped bytes, since
the cache kept its peak while the heap grew beside it. Received objects are now `Buffer`s, so freeing one counts at once. Size classes are at most 8 MiB wide; an eighth of a state was 256 MiB.

`MemoryBudget` subtracts running jobs, requested objects, and the sum and packed weights that a started step will allocate. The rest, less one microbatch's tasks, stores activations.
A running job counts twice for what it has allocated already, which only lowers the concurrency near the limit.

A job that does not fit waits until no job runs. The worker then finishes stored microbatches, evicts those that wait for a gradient, drops old totals, and closes
transfers of dropped states, in that order and only as far as needed. The job then runs in any case.

- **No deadlock.** The oldest unfinished step of a replica never waits for memory. Later steps' tasks, sums and updates begin only if every hosted stage could still grow by one step.
- **No livelock.** Each replica keeps one stored microbatch. Two replicas that could evict each other's only one would recompute them without end.
- **Messages** have a fixed share: a quarter of what exceeds the minimum. The heap does not shrink when they are freed, so the measurement cannot steer them.
  The share also limits the window, and the items that neighbours demand. Each kind of demand has its own count, or gradients could starve the activation that they wait for.
- **Export** read a whole state into memory, and a relay held another copy. That was harmless while memory was left unused. It now reads blocks of 1/32 of a state, or 4 MiB.

The minimum is what that oldest step needs, with one state that a slow disk or transfer still holds. Below it a worker refuses to start. `launch` raises a share to the minimum instead,
because its workers do not peak together, and its own check is still that of a healthy step.

## Measurements

The first and last stage of the 1.3B job (`benchmarks/large_model/two_stages.toml`, 2,048 tokens, 8 threads on 3 loaded cores), each worker at or just above its minimum. One run each:

| run | limits, MiB | VmHWM, MiB |
| --- | --- | --- |
| 12 microbatches, 2 steps; no forward pass repeated | 11,400; 12,500 | 9,322; 11,035 |
| 6 microbatches, 6 steps, each committed; two replicas of the last stage | 11,339; 12,567 | 9,967; 10,770 and 10,782 |
| The same for 4 steps, with divided updates, and all disks hung for the first 230 s. The last stage withheld its second update | 11,339; 12,567 | 10,160; 11,079 and 10,858 |

On 24 machines, the workers with 16 GiB peaked at 13.1 GiB, and those with 32 GiB at 25.5 GiB, with three stages.

A middle stage's minimum is 9,280 MiB. In small runs the block cache fills its limit, and peaks came within 2.5 MiB of limits of 65 to 276 MiB. The margin therefore got a fixed 16 MiB.
With those limits, `test_memory_budget.py` holds hung disks, a joiner, 1,024 microbatches and exports. Every seventh seed of `simulate` also runs with measurements that jump at random.

Those seeds found one bug (714 and 826). A microbatch that moved away and back while its task ran lost its messages, then became the sample, and its auditor waited
for them without end. Messages now stay while a task runs.

## Open

- Hosted stages divide the activations' memory by their microbatches, although a late stage needs fewer in flight than an early one.
- A worker near its minimum keeps only two totals. A joiner whose transfer takes longer than two steps may then never catch up; `status` says so.
- The minimum's terms for workspaces are estimates. An underestimate is measured afterwards and taken from the activations, so it matters only at the minimum itself.

## A job that outlived its total

Seed 28 of `simulate --divided-updates` crashed. `MemoryBudget::SelectJob` created a merge job for a lagging replica, and then dropped the oldest total to make room
for it, which was the one that the job referred to. It needs a worker at its memory limit, and no divided update. The job is now selected again if its total is gone.

## Behaviour in 0.4.0

A worker refuses to start with less than its minimum, and the error gives the figure. That is about 6 times its stage's state, plus two
microbatches' activations, the messages of up to 8 microbatches per stage, and 60 MiB. Each further stage, as a guest or a standby, needs about 4 times
its state. A worker without `--stage` must have room for the largest stage.

What is free stores activations. When memory is short, a worker gives up time, and never a result:

| what it drops or delays | cost |
| --- | --- |
| The activations of microbatches that wait for their gradient | Their forward passes run twice. `runtime.activation_memory_mib` sets a lower limit on them |
| The messages of finished microbatches | After a fault, several stages recompute them |
| Work on the steps after the next commit | The run waits sooner for a slow commit |
| Old gradient sums, and old states that it is sending | A lagging replica or a standby starts again from a newer state |

`farpipe plan --memory-mib` shows what a limit costs. The workers of `launch` share their machine's memory equally, but none gets less than its minimum.
