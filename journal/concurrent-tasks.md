# Using a worker's threads

## Problem

A worker with 4 threads must be 3.4 times as fast as with one. It was [2.9 to 3.1 times](speed-trade-offs.md). It ran one job at a time and split
each kernel among its threads, so three threads idled in every serial section (parts of the codec, hashing, the event loop between two jobs) and at
each of a task's dozens of barriers. In a pipeline it was worse, because every stage but the last has codec work.

## Options

| option | verdict |
| --- | --- |
| Parallelize the serial sections | Many small places, and the barriers remain: attention has 8 tasks, so one slow thread holds up the rest |
| The trainer's fixed partitions, of 1, 2 or 4 threads per job | The partition is chosen when a job starts. A worker does not know what arrives next, and a job cannot take over the threads of one that ends |
| **One set of threads that share all jobs' parallel loops** (chosen) | A job runs on one thread, and any thread with nothing more urgent takes a task of its current loop. No partition is ever chosen |

`JobScheduler` replaced both the fork-join pool's threads and the trainer's partitions. A thread claims one task at a time under one mutex; a task takes tens of
microseconds to milliseconds. The replica starts up to one task per thread, of distinct microbatches. Sums, updates, loads and validation still run alone, so every
step has a moment without jobs in which old state can be dropped.

## Which job gets the threads

One thread per job costs the least CPU time, but makes each task 4 times as long, and with it the pipeline's fill and drain. The runs below have four stages of one
4-thread worker, with pinned threads, on a shared 32-core Zen 5 virtual machine. Its load changed the speed of a core by 20% from run to run, so the last column divides the
busiest stage's CPU time per thread by the step.

| policy | 16 microbatches: step, s | 32 microbatches: step, s | 32 microbatches: threads busy |
| --- | --- | --- | --- |
| One job at a time (one run, at a higher load) | | 2.32 | 66% |
| Four jobs of equal priority | 0.83, 0.99 | 1.37, 1.37, 1.39 | 85, 87, 85% |
| The first 4 forward and last 4 backward tasks in order, before all others | 0.75, 0.94 | | |
| The first and last 4 of both kinds | 0.80, 0.92 | 1.32, 1.15, 1.71 | 92, 90, 81% |
| **All forward and backward tasks in order; weight gradients in the gaps** (chosen) | 0.72, 0.83 | 1.36, 1.30, 1.37 | 88, 88, 89% |
| The same, but a job that waits at its barrier never helps a less urgent one | | 1.65, 1.16, 1.88 | 92, 93, 78% |

The guess was that ordering would have to be limited to the fill and the drain, because it spreads every task's data over four L2 caches. It costs only about 3% of
CPU time, and needs no detection of the critical path. The schedule is then that of a single fast core, with later tasks running in the serial sections of the first.
A run with one stage has nobody to wait for it, and keeps equal priorities. Not helping at a barrier is better on quiet cores and worse on contended ones; it was dropped as the
more complicated rule.

## Pinning

The first measurements showed a gain of only 25%, and ordered jobs slower than before. Other processes kept every core busy, and the kernel then apparently wakes several
of a worker's threads on one core: tasks took twice as long at the same CPU time. With one core per thread, the same binary took 1.4 to 1.6 s per step instead of 2.5 to 2.7 s. On a
quiet machine pinning made no difference (0.83 against 0.84 s). A worker pins its threads only if its affinity mask has exactly one core for each.

## Result

`benchmarks/thread_scaling.py`, on the same machine with 70 to 160 runnable threads of other jobs, at a higher priority than theirs. The ceiling is the total speed of
four independent one-thread runs. It varies with the load, and so do the other columns; a speedup above the ceiling only shows that.

| workload | 1 thread, s | 4 threads, s | speedup | ceiling |
| --- | --- | --- | --- | --- |
| one worker | 6.06, 6.59, 6.37 | 1.71, 1.87, 1.74 | 3.54, 3.52, 3.67 | 3.47, 4.01, 3.13 |
| four stages | 5.15, 7.00 | 1.37, 2.64 | 3.76, 2.65 | 4.29, 3.19 |
| one worker, without pinning | 5.97 | 2.65 | 2.25 | 3.87 |
| four stages, without pinning | 4.74 | 2.38 | 1.99 | 3.12 |

Before the change, 4 threads took 1.89 and 4.15 s for one worker, and 3.3 and 3.5 s for four stages, at different loads. In the first of these series, without pinning,
the new scheduler took 1.73 s with one job at a time and 1.64 s with four, against 6.03 s with one thread. The serial sections inside tasks were left as they are.

`farpipe train` with 12 threads and 20 microbatches, under the same load, took 8.9 and 9.1 s for two steps instead of 12.3 and 11.4 s, with the same digest. The kernels'
own gains over the same period, about 5%, are included.

## What concurrency changed in the protocol

- **Speed estimates.** Concurrent tasks share the elapsed time equally, so the three averages still add up to the time for which a microbatch occupies the whole worker.
- **Memory.** A running task holds a slot. A forward task beyond the budget starts only when no task runs; otherwise four threads would exceed it by four.
- **Sums.** Integer additions commute, so weight gradients add concurrently. But a sum is released or restarted only when no task runs: a task that was still adding to the
  old sum would be recorded as a member of the new one.
- **CPU time.** A job's time used to be its thread's, multiplied by the thread count, which counted idle threads as work and flattered the step limit. Each task is now
  charged to its job, whichever thread runs it.

In the simulator, half of the workers of a random scenario run 2 or 4 jobs at once. These complete in a random order, and take effect at their start or at their end.
