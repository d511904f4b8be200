# Pipelining a microbatch in chunks of its sequence

**Not built.** A model gains 20 to 22% from 96 machines on, and nothing on 24.

## Problem

On 192 machines, one microbatch's 16 tasks take 0.6 s of a step of about 2 s, and each waits for the whole message of the previous one
([latency-bound steps](latency-bound-steps.md)). Attention is causal, so a stage could send the first quarter of a sequence while it computes the second.
The backward pass would take the quarters in reverse, because a key's gradient needs all later queries.

## The model

[patches/sequence-chunks-model.patch](patches/sequence-chunks-model.patch) adds `benchmarks/model_chunks.py`, an event simulation of `fenmark` with the task times of one Zen 5 core.
Machines have 0.65 to 1.3 times their nominal speed, tasks vary by 25%, and the 14 fastest workers of a stage compute it. A link sends the earliest microbatch first, at its full rate.
A chunk's attention costs more the later it is, and each task costs 0.7 ms of the event loop. That chunks lengthen the tasks by 10% is an assumption, not a measurement.
Without chunks it gives 1.87 s on 192 machines, where the simulator, which runs the protocol, gave 2.1 s.

Seconds per step, as the mean of three seeds:

| machines | whole | 2 chunks | 4 chunks | 8 chunks | 4 chunks without the 10% |
| --- | --- | --- | --- | --- | --- |
| 24 | 3.71 | 3.76 | 3.73 (0%) | 3.88 | 3.49 |
| 96 | 1.99 | 1.79 | 1.60 (-20%) | 1.55 | |
| 192 | 1.87 | 1.63 | 1.47 (-22%) | 1.42 | 1.44 |
| 1,008 | 1.71 | 1.51 | 1.35 (-21%) | 1.31 | |
| 56 in one site, 7 per stage | 1.63 | | 1.40 (-14%) | | |
| 256 in one site, 32 per stage | 1.04 | | 0.69 (-34%) | | |

Chunks hide three quarters of the tasks' latency, about 0.4 s. What remains is the boundary's 0.67 s on its link, 0.13 s of delays, and 0.28 s of stage 0's sums and update.
An earlier model gave 26 to 29%, with slower cores. On separate machines, 256 microbatches of 512 tokens took 25% less than 64 of 2,048, but their attention is also cheaper
([where the time goes](where-the-time-goes.md)).

## What it would take

| part | change |
| --- | --- |
| Codec | A message's scales, entropy tables and random bits cover the whole microbatch. Fixed blocks of tokens change every digest, so they need a setting with a legacy value and a new loss study |
| Kernels | Attention must resume from stored keys and values, and its backward pass must keep their gradients between tasks in the present order of accumulation. The sampled backward pass compares each query with the mean of all |
| Protocol | An object and a task per chunk: four times the subscriptions and reports. A microbatch that moves must restart all of its chunks, and an audit must cover them all |

The gain is real, but it changes the results, the kernels and the protocol at once, for clusters that are idle for most of the step. With 1,000 machines, computing in one site would gain more (1.04 s), and changes only the hosting.
