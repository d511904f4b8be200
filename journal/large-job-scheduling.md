# Sharing stages at 1.3B, and predicting its step

## Problem

On 24 machines with 4 or 8 threads, `fenmark-1300m` kept 63 to 69% of its goodput after one of stage 5's two replicas died, and no guest helped within 11 minutes.
Without a fault, 38 of 112 s on the critical path were queueing behind other tasks. `plan` predicted 104 s for a step of 187 s.

## Method

`benchmarks/large_job/simulate_job` runs the simulation of `plan` with one fault. The simulator ran a worker's concurrent jobs in a random order, which hid everything below.
For `plan` it now runs urgent jobs first and in order, as `JobScheduler` does, and the others in turns. It also runs the real [memory budget](memory-budget.md) on modeled sizes.
Its time follows the protocol's ticks, so these runs used a cluster that was 3 or 6 times as fast, and scaled the result back. Speeds varied by 10%. Each figure is one seed.

## Without a fault

Task times were those of a Zen 5 core times 5, which is about Zen 3 on AVX2. The busiest site's tasks, audits and updates then need about 74 s. Means of steps 2 to 8, before updates were divided:

| change, cumulative | step, s | forward passes; 536 are needed |
| --- | --- | --- |
| The memory budget alone | 106 | 569 to 744 |
| Time is charged to the job that has the threads | 92 | 537 to 549 |
| At most 2 urgent tasks and 6 weight gradients on 8 threads | 87 | 537 to 546 |

Concurrent tasks shared the elapsed time equally. A weight gradient that urgent tasks preempted so collected many times its usual duration, counted as overdue, and made its worker
look five or more times slower. Leaders then moved started microbatches away. One thread never has concurrent tasks, so `fenmark` never showed it.
The second change matters because a submitted job cannot be overtaken: a gradient waited for up to seven forward tasks, or for a free thread. It was measured only after the first.

**Failed: a standby's update as a background job** (`patches/background-standby-updates.patch`). Such updates delayed the fill by 10 s. Letting tasks preempt them gave 98 s against 95
(steps 2 to 5), because the remainder then delays the worker's own sum. Large standbys now [collect totals](site-loss.md) instead.

## With a fault

The solver needed no change. It had no guest to give, because the memory's worst case allowed one stage per worker. With divided updates, and task times scaled to the CPU time of a run on Zen 4:

| fault at commit 5 | before, s | after, with the fault's step, s | goodput |
| --- | --- | --- | --- |
| s5b dies; 16 GiB, so no guest | 45.0 | 78.7 | 57% |
| s5b dies; 32 GiB | 47.9 | 52.9 | 90% |
| s2b dies | 46.5 | 54.4 | 85% |
| s5b at 30% speed, two seeds | 47.9; 46.5 | 54.5; 50.0 | 88%; 93% |

These are means of 4 to 10 steps. The audit of a divided update delays a step's agreement by up to a step, so a mean can be off by a tenth. Simulated states are 10 times too small, so a real guest
starts later. None of this was measured on machines.

## The prediction

The run on Zen 4 took 54 s per step, with 5,012 s of CPU time. `plan` was not run on those machines. With this machine's profile, scaled to that CPU time, it predicted 41 s, and 45 s with
the 600 Mbit/s that the machines reached inside a site. While they had a job, workers used 5.2 to 6.6 of 8 threads, and 3.3 to 3.5 of 4. An earlier run on 32 cores had also reached 80%, so `plan` now
assumes that. The constant is fitted to the same run, so it needs another one to confirm it.

### A standby for a site's only worker

`RandomClusterTest/3` has such a worker, whose copies of each state make a step 6.7 s. From step 8 on, the standby planner trusted that step, and saw time for a standby on a link of 25 Mbit/s.
Its saves replaced the copies at step 14, and steps fell to 2.3 s, which that link could barely follow. No single prediction fits both.

| option | steps, s | verdict |
| --- | --- | --- |
| Always a standby on the fastest link (`patches/standby-for-lone-worker.patch`) | 1, 2 and 8.5 in turn; mean 3.8 | Faster, but `CopyPlanner` still orders copies, which then delay the totals. Commits would have to wait for a standby |
| **A step that waits for those copies is no spare time** | 6.7, as in 0.3.1 | Steady. Such a stage gets a standby only if it fits the step without copies |

## Open

- A step is still 1.2 times the busiest site's work in the simulator, and was 1.7 times the cluster's on machines. The fill takes 10 s and the sums 5 to 9 s, and the last site idles for 45% of the step.
- On machines, stages 0 and 1 ran 88 and 109 forward passes for 64 in one step, in a site with guests. The simulator shows no such moves, and their cause is unknown.
- A guest's update follows that of its worker's home stage, and both delay the fill. The solver charges half an update for each.
- [Segments](segmented-update.md) have since hidden most of the sums.
