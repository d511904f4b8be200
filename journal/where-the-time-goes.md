# Where the time goes

[The table for 074dfce0](where-the-time-goes-074dfce0.md) is an independent measurement of the last release.

`benchmarks/compare_builds.py` ran the jobs, and `benchmarks/report_time_use.py` made the tables; its help defines the rows. Each table is one run on separate virtual machines,
with `fenmark`'s links, an MTU of 1,500, 4 ms of jitter and 0.1% loss. The machines' traffic goes through tunnels that use their own cores ("outside the worker"; about 8 points
of that are used without any traffic too). On one core, the sending rows overlap the others. The computing and waiting rows add up to 100%. Times count from a step's first task.

## The questions for separate machines

One machine cannot give 192 workers a core each, and on 24 the simulator has shown gains that machines did not.

1. Before this round's speed work: how do `fenmark`'s machines spend a step, on 24 and on 192 of them, and which ones finish last?
2. Would shorter tasks, as a proxy for chunks of a sequence, shorten the step on 192 machines?

## Before: dc6b4a35

| job | cores | step, s | limit, s | how the limit was counted |
| --- | --- | --- | --- | --- |
| `fenmark`, 24 machines | Zen 5, 800 int8 GOP/s (630 to 900) | 4.92 | **2.2**; 1.3 | Each task once and each update twice, at a fast machine's measured times, on 20.5 nominal cores; the unsampled model's 21 trillion operations at the int8 peak |
| `fenmark`, 192 machines | The same | 3.66 (0.3.1: 4.18) | **1.5** | One microbatch's 17 tasks and an update (0.65), four one-way delays (0.13), and one boundary's 16.8 MB over 200 Mbit/s (0.67). The four crossings can overlap |
| `fenmark-1300m`, 24 machines | Zen 4, 353 GOP/s | 51.4 | **30**; 19 | The measured CPU time on 164 threads; the operations at the int8 peak |

### 24 machines

| phase | machines | half finished, s | 90% | last | the last tenth: stages; causes |
| --- | --- | --- | --- | --- | --- |
| forward | 24 | 3.33 | 4.23 | 4.73 | 5, 4; waiting for others 93%, a slower machine 7% |
| backward | 24 | 4.18 | 4.58 | 4.91 | 3, 0; waiting for others 80%, a slower machine 20% |
| weight_gradient | 24 | 4.21 | 4.64 | 4.96 | 3, 0; waiting for others 80%, a slower machine 20% |
| sum | 24 | 4.46 | 4.90 | 5.05 | 5, 0; waiting for others 73%, a slower machine 27% |
| update | 24 | 4.83 | 5.24 | 5.60 | 5, 0; waiting for others 67%, a slower machine 33% |

| share of the machines' time | all | central | east | west |
| --- | --- | --- | --- | --- |
| computing: sums, updates and loads | 6.9% | 9.0% | 6.5% | 4.5% |
| computing: tasks | 52.5% | 63.0% | 48.2% | 44.0% |
| on disk | 0.9% | 1.0% | 1.0% | 0.7% |
| sending: CPU time outside the worker | 18.4% | 20.0% | 16.7% | 18.2% |
| sending: the event loop's CPU time | 4.8% | 5.3% | 4.7% | 4.3% |
| waiting for a gradient | 12.1% | 5.9% | 27.6% | 2.4% |
| waiting for a later activation | 7.1% | 4.4% | 8.2% | 9.3% |
| waiting for other replicas' sums | 10.7% | 7.2% | 6.9% | 19.5% |
| waiting for the first activation of a step, or the codec | 10.8% | 10.5% | 2.7% | 20.3% |

Machines wait for 41% of the time, and the tail is short, so the coordination must change. Central is the bottleneck: it computes for 72% of the time, east for 55% and west for 49%.
The last microbatch needs 1.3 s from stage 5's forward task to stage 0's backward task, against 0.5 s for the first one.

### 192 machines

| phase | machines | half finished, s | 90% | last | the last tenth: stages; causes |
| --- | --- | --- | --- | --- | --- |
| forward | 161 | 1.59 | 2.48 | 3.38 | 4, 3; waiting for others 50%, a slower machine 41%, more work 9% |
| backward | 159 | 2.24 | 3.03 | 3.44 | 0, 1; waiting for others 61%, a slower machine 33%, more work 6% |
| weight_gradient | 159 | 2.28 | 3.05 | 3.48 | 0, 1; waiting for others 61%, a slower machine 33%, more work 6% |
| sum | 153 | 2.81 | 3.37 | 3.63 | 0, 1; waiting for others 83%, a slower machine 9%, more work 8% |
| update | 161 | 3.42 | 3.76 | 4.16 | 0, 3; a slower machine 56%, waiting for others 41%, more work 3% |

| share of the machines' time | all | central | east | west |
| --- | --- | --- | --- | --- |
| computing: sums, updates and loads | 4.7% | 5.0% | 5.1% | 4.0% |
| computing: tasks | 11.2% | 12.5% | 10.6% | 10.2% |
| on disk | 0.7% | 0.6% | 0.9% | 0.7% |
| sending: CPU time outside the worker | 20.0% | 21.9% | 18.0% | 19.8% |
| sending: the event loop's CPU time | 4.7% | 4.8% | 4.7% | 4.6% |
| waiting for a gradient | 18.4% | 18.0% | 33.0% | 2.3% |
| waiting for a later activation | 9.2% | 11.2% | 9.0% | 6.7% |
| waiting for other replicas' sums | 27.7% | 25.6% | 34.9% | 22.2% |
| waiting for the first activation of a step, or the codec | 28.8% | 27.7% | 7.4% | 54.5% |
| waiting, with no further job | 0.0% | 0.0% | 0.0% | 0.1% |

Machines wait for 84% of the time. A third of the forward tasks are repetitions, and all 192 workers update. Each receives 10 MB of sums per step, against 1.7 MB of activations and gradients.
The tail of the forward phase is 0.9 s. These are the start times of a stage's tasks:

| task, stage | 0 | 2 | 3 | 5 | 6 | backward 6 | 5 | 3 | 2 | 0 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| First microbatch, s | 0.00 | 0.14 | 0.24 | 0.34 | 0.47 | 0.63 | 0.80 | 0.91 | 1.03 | 1.12 |
| Median | 0.16 | 0.35 | 0.64 | 0.79 | 0.98 | 1.21 | 1.44 | 1.58 | 1.72 | 1.82 |
| Last | 0.40 | 0.63 | 1.17 | 1.36 | 2.01 | 2.15 | 2.74 | 2.92 | 3.22 | 3.33 |

**The four crossings of a link take 2.1 s of the last microbatch's 3.3 s,** where the limit has 0.8. A wrong guess was that the tasks' latency dominates, as it had on slower cores with 0.3.1.
With 256 microbatches of 512 tokens, whose attention is also cheaper, the step took 2.76 s, 25% less.

### 1.3B

This is the run of [separate machines](separate-machines-0.4.md), with 5b42460a. Its disk jobs and the CPU time outside the workers were not recorded.

| phase | machines | half finished, s | 90% | last | the last tenth: stages; causes |
| --- | --- | --- | --- | --- | --- |
| forward | 24 | 33.59 | 42.02 | 45.02 | 5, 3; waiting for others 75%, more work 17%, a slower machine 8% |
| backward | 24 | 39.63 | 43.09 | 45.99 | 5, 3; waiting for others 71%, more work 21%, a slower machine 8% |
| weight_gradient | 24 | 41.31 | 44.34 | 47.62 | 5, 0; waiting for others 67%, more work 21%, a slower machine 12% |
| sum | 24 | 45.21 | 51.61 | 54.74 | 4, 3; waiting for others 58%, more work 29%, a slower machine 12% |
| update | 24 | 52.95 | 58.58 | 61.02 | 4, 7; waiting for others 67%, a slower machine 29%, more work 4% |

| share of the machines' time | all | central | east | west |
| --- | --- | --- | --- | --- |
| computing: sums, updates and loads | 13.4% | 16.0% | 11.6% | 12.2% |
| computing: tasks | 51.3% | 51.9% | 57.4% | 43.5% |
| sending: the event loop's CPU time | 4.9% | 5.7% | 4.2% | 4.7% |
| waiting for a gradient | 4.8% | 1.3% | 12.8% | 0.2% |
| waiting for a later activation | 2.7% | 1.6% | 5.7% | 0.7% |
| waiting for other replicas' sums | 10.8% | 11.2% | 8.4% | 12.9% |
| waiting for the first activation of a step, or the codec | 14.8% | 12.0% | 4.1% | 30.6% |
| waiting, with no further job | 2.2% | 5.9% | 0.0% | 0.0% |

## The trials of single changes

The questions were:

3. On 192 machines, what do gateways gain by themselves, with one or three pairs per link, and what do latency-aware shares with reserves gain?
4. On 24 machines, does it pay to let a less busy site compute a share of its neighbour's stage?

These were Zen 3 machines, with about a third of the first cluster's speed. Each figure is one run, timed from step 6, and all runs had the same digest of step 2.

| machines | change, by itself | s per step | without it |
| --- | --- | --- | --- |
| 192 | [Three gateway pairs per link](gateway-pool.md) | 6.23 | 7.32 |
| 192 | One pair | 9.97: 6.7, 7.7, and 15.5 beside a machine with a bad network | 7.32 |
| 192 | The first version of [latency-aware shares](latency-bound-steps.md) | 6.90; one commit waited 8 s for a slowed auditor | 7.32 |
| 24 | [A share of the neighbour's stage](shared-stages.md) | 11.96, 12.43 | 12.72 |

## 1.3B with the segmented update

5. What does the [segmented update](segmented-update.md) gain, how long does the loss of a site now stop the commits, and is `plan` within 15%?

One run on 24 Zen 4 machines of about 340 GOP/s per core, with the first version of that change:

- Steps 1 to 7 took 66, 59, 54, 54, 46, 45 and 58 s. Steps 2 to 6 averaged 51.6 s, against 51.4 on other machines before, so there was **no gain**, where the simulator had said 8%.
  Stage 0's sums and update fell from 8.8 to 3.6 s, but other updates were then queued ahead of the next step's tasks for 10.6 s of the critical path, and the CPU time rose by 5%.
  Three causes were fixed afterwards.
- Central was cut off during step 9, before the first commit. Steps 1 to 9 committed 110 s later, which is 2.1 of those steps, and step 10 took 73 s. Nothing was replayed from step 1.
- `plan --predict-only --lan-mbit-per-second 600`, on one of the machines, took 120 s and predicted 33 s per step: 36% too little.

8. Do those three fixes give the simulated gain? This needs release 0.3.1 and dc6b4a35 on the same machines.

These were Zen 5 machines of about 750 GOP/s per core, so the operations need 9 s at the peak, and the workers' CPU time 17 s. Each row is one run, timed from step 2. None reached a commit.

| build | steps, s | mean | CPU s per step | time without a job |
| --- | --- | --- | --- | --- |
| 6cb38a6e | 35.8, 30.0, 28.3, 28.0, 26.4, 27.7 | 29.4 | 2,778 | 30% |
| dc6b4a35 | 30.7, 29.4, 34.8, 31.0, 26.9, 29.3, 28.2 | 30.1 | 2,658 | 37% |
| 0.3.1 | 56.6, 54.4, 53.2 | 54.8 | 3,875 | 47% |

That is **1.9 times release 0.3.1 and 31% of the peak,** against 2.5 times or 48%. The segments' gain is within the noise. The losses of steps 1 to 7 equal those of the Zen 4 run.
In this table of 6cb38a6e, the last sums are probably those for standbys, which no step waits for.

| phase | machines | half finished, s | 90% | last | the last tenth: stages; causes |
| --- | --- | --- | --- | --- | --- |
| forward | 24 | 17.26 | 21.25 | 22.68 | 1, 0; waiting for others 78%, more work 22% |
| backward | 24 | 20.09 | 22.30 | 23.71 | 1, 0; waiting for others 78%, more work 17%, a slower machine 6% |
| weight_gradient | 24 | 20.85 | 22.94 | 24.21 | 0, 1; waiting for others 78%, more work 17%, a slower machine 6% |
| sum | 24 | 25.03 | 38.37 | 42.48 | 4, 0; waiting for others 83%, more work 11%, a slower machine 6% |
| update | 24 | 27.24 | 32.23 | 33.08 | 0, 1; waiting for others 72%, more work 22%, a slower machine 6% |

| share of the machines' time | all | central | east | west |
| --- | --- | --- | --- | --- |
| computing: sums, updates and loads | 19.6% | 19.1% | 20.3% | 19.5% |
| computing: tasks | 48.1% | 48.6% | 54.3% | 40.3% |
| sending: the event loop's CPU time | 6.4% | 6.5% | 7.0% | 5.7% |
| waiting for a gradient | 3.9% | 1.7% | 9.5% | 0.3% |
| waiting for a later activation | 1.7% | 2.4% | 1.7% | 0.7% |
| waiting for other replicas' sums | 11.7% | 8.2% | 7.7% | 20.7% |
| waiting for the first activation of a step, or the codec | 15.0% | 19.9% | 6.5% | 18.5% |

**What stands in the way.** From stage 0's last weight gradient to its next forward task, 6.2 s pass, against 6.9 s without segments.
Sums and updates take a fifth of the machines' time, because every replica and every standby repeats its stage's update. Dividing it needs a faster network in a site than these machines have.
West has a task for 40% of the time, and cannot share a stage, because a sum would need over 10 s on the link.

## 500 machines

6. 1,000 processes start, lose a tenth and commit on one machine, but only with a long peer timeout, because they starve. On separate machines, with the defaults:
   when is the first commit, is a step as short as on 192, what do faults cost, and what does a machine gain with two microbatches each?

**At most 500 machines could be had,** so 1,000 have not run. These were one-core Zen 4 machines with 7eb7dd26, and each figure is one run. A third of the workers ran at half speed,
each site had `fenmark`'s stages (`--spread 500 --stages ...`), and a step had 64 microbatches of the corpus's first 10M tokens. All 22 commits had `train`'s digests.

| | measured | target for 1,000 |
| --- | --- | --- |
| First commit | 71 s. The first task began after 37 s, and steps 1 to 3 took 32, 21 and 11 s | 60 s |
| Steps 6 to 22 | 4.75 s, with the next two rows' faults. 192 of the same machines took 5.49 s (2.8 to 10.5) | No slower than 192 |
| Workers that update | About 220 from step 8; 171 of 192 | |
| A tenth is killed; a tenth joins | Longest gaps of 6.9 and 7.9 s | Under 3 steps |
| West is cut off | **No commit in the 40 s that remained** (A290) | Under 3 steps |
| Two microbatches per machine | Not measured: the script asked for one more host than a site had | 80% of 24 machines' rate |

After the cut, the standbys began stages 6 and 7 within 10 s. But the open step stayed on two machines for stage 6 and on one for stage 7, which had done 19 of its 64 microbatches
after 27 s. Twenty further guests of stage 6 were ready after 17 s, and got work only in the next step. Some 200 reserves stayed idle.

Some workers logged that a `--join` address had not answered at the start, so the first task probably waited for the timeout of 30 s. The logs' beginnings were not kept.

## After

7. With all of these merged, how do 24 and 192 machines compare with release 0.3.1, in alternating runs?

Zen 5 machines, 1f7170fc, three alternating runs of 100 s on the corpus's first 10M tokens, timed from step 6. Every commit of the new build had `train`'s digest.

| machines | s per step | 0.3.1 | ratio of the medians; of the pairs | limit, s |
| --- | --- | --- | --- | --- |
| 24 | 4.65, 4.72, 4.92 | 5.55, 5.89, 6.10 | **1.25**; 1.19 to 1.25 | 2.1 |
| 192 | 3.10, 2.98, 3.50 | 3.87, 4.16, 3.71 | **1.25**; 1.06 to 1.40 | 1.4 |

The targets were 1.5 and 2. On these cores, sampling and folding save only a quarter of the CPU time, against 1.4x on Zen 4. The tables are of the first runs.

### 24 machines

| phase | machines | half finished, s | 90% | last | the last tenth: stages; causes |
| --- | --- | --- | --- | --- | --- |
| forward | 24 | 3.10 | 4.20 | 4.61 | 5, 4; waiting for others 94%, a slower machine 6% |
| backward | 24 | 3.92 | 4.39 | 4.72 | 5, 0; waiting for others 88%, a slower machine 12% |
| weight_gradient | 24 | 4.00 | 4.51 | 4.79 | 5, 4; waiting for others 85%, a slower machine 12%, more work 3% |
| sum | 24 | 4.20 | 4.57 | 4.72 | 0, 3; waiting for others 82%, a slower machine 15%, more work 3% |
| update | 24 | 4.55 | 4.94 | 5.08 | 0, 2; waiting for others 73%, a slower machine 24%, more work 3% |

| share of the machines' time | all | central | east | west |
| --- | --- | --- | --- | --- |
| computing: sums, updates and loads | 6.7% | 7.5% | 7.4% | 4.7% |
| computing: tasks | 56.3% | 64.2% | 57.7% | 44.5% |
| on disk | 0.9% | 0.8% | 1.0% | 0.7% |
| sending: CPU time outside the worker | 19.5% | 21.4% | 18.9% | 18.0% |
| sending: the event loop's CPU time | 5.4% | 5.7% | 5.7% | 4.6% |
| waiting for a gradient | 8.5% | 3.4% | 18.8% | 3.4% |
| waiting for a later activation | 4.8% | 4.3% | 5.4% | 4.7% |
| waiting for other replicas' sums | 9.0% | 6.5% | 6.4% | 15.0% |
| waiting for the first activation of a step, or the codec | 14.8% | 14.1% | 4.1% | 27.8% |

**What stands in the way.** The workers' CPU time alone needs 2.4 s, and the tunnels take about a fifth of each core, which makes 3 s. The rest is the fill (0.8 s) and the
part of the drain in which a site has no task. In a replay of these traces, no order of the tasks and no stealing gained over 1% ([shared stages](shared-stages.md)).
Only shorter tasks would shorten the fill and the drain, and [chunks](sequence-chunks.md) gain nothing at this size if they cost 10%.

### 192 machines

| phase | machines | half finished, s | 90% | last | the last tenth: stages; causes |
| --- | --- | --- | --- | --- | --- |
| forward | 133 | 1.20 | 1.79 | 2.38 | 7, 6; waiting for others 53%, a slower machine 40%, more work 7% |
| backward | 133 | 1.86 | 2.59 | 2.86 | 0, 1; waiting for others 65%, more work 18%, a slower machine 17% |
| weight_gradient | 133 | 1.88 | 2.61 | 2.88 | 0, 1; waiting for others 64%, more work 18%, a slower machine 17% |
| sum | 101 | 2.49 | 2.90 | 3.09 | 0, 1; waiting for others 70%, more work 24%, a slower machine 6% |
| update | 132 | 2.84 | 3.28 | 3.58 | 1, 0; a slower machine 63%, waiting for others 32%, more work 5% |

| share of the machines' time | all | central | east | west |
| --- | --- | --- | --- | --- |
| computing: sums, updates and loads | 3.4% | 3.0% | 4.3% | 3.0% |
| computing: tasks | 9.5% | 8.9% | 10.7% | 8.8% |
| on disk | 0.7% | 0.6% | 0.9% | 0.6% |
| sending: CPU time outside the worker | 15.6% | 15.3% | 15.8% | 15.7% |
| sending: the event loop's CPU time | 3.3% | 3.1% | 3.4% | 3.4% |
| waiting for a gradient | 14.4% | 11.9% | 28.0% | 1.9% |
| waiting for a later activation | 4.6% | 5.6% | 1.9% | 6.5% |
| waiting for other replicas' sums | 17.5% | 15.4% | 21.3% | 15.7% |
| waiting for the first activation of a step, or the codec | 23.8% | 23.5% | 11.5% | 38.3% |
| waiting, with no further job | 26.8% | 31.7% | 22.3% | 25.8% |

**What stands in the way.** The last eight steps of the three runs took 2.59, 2.64 and 2.64 s, which is 1.5 times 0.3.1's speed and 1.9 times the limit. A boundary needs its link for 0.67 s,
and one microbatch's tasks take 0.6 s. Chunks would hide 0.4 s, and a third site's links 0.2 s ([latency-bound steps](latency-bound-steps.md)).

The means are worse because of steps 5 and 6, in which the reserves form. They took up to 11.6 s, of which 9.3 passed between the last forward tasks of stages 5 and 6,
on the link with a round trip of 90 ms. Gateways prefer reserves, so they probably move then, and begin with new connections (A292). Single later steps took up to 5.9 s.

## Release 0.4.0

The questions, written before any machine was started:

9. Does the 1.3B job on 24 machines commit the digests of `farpipe train`? `train` needs about 60 GB and an hour of CPU time per step, so it gets one machine with 32 cores.
10. What does that job gain over release 0.3.1 in three alternating pairs, and what does a replica at 30% speed cost? So far each comparison was one pair.
11. How does the final code run `fenmark` on 24 machines, against release 0.3.1 and the first working version? What do a dead replica, a straggler and a lost site cost?
12. How does it run on 192 machines, how long do they stop after the loss of a site (A290), and what does a machine yield with two microbatches each, against 24 machines?
13. On 192 machines, does the fix of A290 shorten the gap after the loss of a site, and do gateways that stay when the reserves form remove the long steps 5 and 6 (A292)?

### Results

`fenmark` ran with 14c1d058 on Zen 5 machines (773 int8 GOP/s on average), on the corpus's first 10M tokens. The 24 and the 192 machines ran at the same time, with separate links.
The 1.3B job ran with 3c3e988f on Zen 4 (325 GOP/s), for 5 steps. Every commit of every worker was compared in full with `farpipe train` of the same build, and all were equal.
Release 0.3.1 reached no commit at 1.3B. **1,000 machines were not tried:** at most 500 could be had before.

| job | s per step, each run | release 0.3.1 | ratio of the medians; of the pairs | target | limit, s | how the limit was counted |
| --- | --- | --- | --- | --- | --- | --- |
| `fenmark`, 24 machines, from step 6 | 4.93, 4.73, 4.50 | 5.54, 5.91, 5.67 | **1.20**; 1.12 to 1.26 | 1.5 | 2.2 | Each task once and each update twice, at a fast machine's times, on 20.5 nominal cores |
| 192 machines, from step 6 | 2.83, 2.77, 2.87 | 3.74, 4.09, 3.57 | **1.32**; 1.24 to 1.48 | 2 | 1.4 | One microbatch's tasks and an update (0.60), four one-way delays (0.13), and one boundary's link time (0.67) |
| 456 machines with 912 microbatches, from step 6 | 5.90, 5.69 | | **77 and 78%** of the rate per machine of `--spread 24` (4.52, 4.43) | 80% | 1.5 | As for 24, on 380 nominal cores, without any transfer |
| 1.3B, 24 machines, from step 2 | 50.9, 52.3, 52.6 | 109.1, 110.9, 101.7 | **2.09**; 1.94 to 2.15 | 2.5, or 48% of the peak | 31; 21 | The workers' CPU time on 164 threads; the operations at the int8 peak, so 40% of it |

All four targets are missed. The first working version took 10.43, 10.18 and 10.62 s on the 24 machines, over only three timed steps each. At 1.3B, release 0.3.1 had only two, one and two timed steps.

| fault, one run each | commit gaps from the fault on, s | mean of the later steps, s |
| --- | --- | --- |
| 24 machines: one of stage 5's two replicas is killed in step 2 | 13.5, 7.0, 3.8 | 4.62 from step 6 |
| That replica runs at 30% speed from the start | 18.7, 9.0, 6.7, 6.5, 5.2 | 4.75 from step 6 |
| 24 machines: central is killed | 13.0, 7.2, 7.7 | 6.40, and 5.4 to 5.8 at the end |
| 192 machines: east is killed | 10.9, 3.7, 3.3 | 3.90, after 3.02 |
| Central | 9.5, 4.5, 3.8 | 3.42, after 2.65 |
| West | 11.9, 4.9, 5.1 | 4.93, after 3.32 |

On 192 machines the gap is 3.4 to 4.2 steps of 2.83 s, against a target of 3. Two of those three runs were slower before their fault than any run of the first table.
No site was cut off silently, and no fault was tried on 456 machines.

At 1.3B with one of stage 5's two replicas at 30% speed from the start, steps 1 to 4 took 64, 87, 48 and 49 s. Steps 2 to 4 have 86% of the goodput, and the last two all of it.
In step 1 no guest computed stage 5, and its first update ended 29 s after step 2 had begun. Guests then took 8, 25 and 35 of its forward tasks in steps 2 to 4.

`farpipe train` took 146 s per step of the 1.3B job on 32 cores, with 4,300 CPU seconds and a peak of 45 GiB. The guess had been 60 GB, and its own check asks for 39 GiB.
Its disk check asked for two states (24 GiB) although the run saves one.

**The trial of question 13** ran on 192 Zen 4 machines, with west killed after 80 s. A had the fix of A290, and B also that of A292.

| build | commit gaps of steps 5 to 7, s | gap at the kill, s |
| --- | --- | --- |
| A | 6.1, 7.9, 4.4 | 16.4 |
| B | 4.4, 4.5, 3.6 | 13.9 |
| A, beside a machine whose connections kept timing out | 8.4, 10.1, 5.1 | 28.3 |
| B, beside that machine | The first commit took 57 s, so the kill came in step 5 | 21.5 |

In the last run, step 1 hardly advanced from second 19 to 39. That machine was a replica of stage 3, where the missing microbatches resumed. The cause was not found.
With the final code, steps 5 to 7 took at most 4.0 s in all six runs on 192 machines.

Each pair of tables below is of the job's first run.

### 0.4.0 on 24 machines

These are steps 3 to 15.

| phase | machines | half finished, s | 90% | last | the last tenth: stages; causes |
| --- | --- | --- | --- | --- | --- |
| forward | 24 | 3.37 | 4.32 | 4.71 | 5, 7; waiting for others 85%, a slower machine 8%, more work 8% |
| backward | 24 | 4.14 | 4.60 | 4.93 | 0, 5; waiting for others 82%, a slower machine 10%, more work 8% |
| weight_gradient | 24 | 4.23 | 4.74 | 5.10 | 0, 5; waiting for others 74%, a slower machine 18%, more work 8% |
| sum | 24 | 4.44 | 4.94 | 5.25 | 2, 0; waiting for others 82%, a slower machine 10%, more work 8% |
| update | 24 | 4.80 | 5.35 | 5.63 | 2, 3; waiting for others 69%, a slower machine 26%, more work 5% |

| share of the machines' time | all | central | east | west |
| --- | --- | --- | --- | --- |
| computing: sums, updates and loads | 7.2% | 7.6% | 7.3% | 6.6% |
| computing: tasks | 55.8% | 55.6% | 60.2% | 51.0% |
| on disk | 1.0% | 1.0% | 1.1% | 1.1% |
| sending: CPU time outside the worker | 20.1% | 21.2% | 19.2% | 19.8% |
| sending: the event loop's CPU time | 5.6% | 5.9% | 5.7% | 5.2% |
| waiting for a gradient | 8.5% | 6.0% | 16.5% | 2.4% |
| waiting for a later activation | 5.2% | 6.0% | 5.8% | 3.4% |
| waiting for other replicas' sums | 8.0% | 8.3% | 6.4% | 9.5% |
| waiting for the first activation of a step, or the codec | 15.3% | 16.4% | 3.8% | 27.2% |

**What stands in the way.** The step is 2.1 times the limit. The workers use 49 CPU seconds per step, against 63 with release 0.3.1, and the tunnels a fifth of each core.
Machines wait for 37% of the time, mostly for the fill and for gradients. The tail from 90% to the last machine is 0.3 to 0.4 s.

### 0.4.0 on 192 machines

| phase | machines | half finished, s | 90% | last | the last tenth: stages; causes |
| --- | --- | --- | --- | --- | --- |
| forward | 135 | 1.17 | 1.75 | 2.34 | 2, 4; a slower machine 47%, waiting for others 41%, more work 12% |
| backward | 135 | 1.83 | 2.25 | 2.60 | 0, 1; waiting for others 61%, a slower machine 27%, more work 12% |
| weight_gradient | 135 | 1.86 | 2.28 | 2.64 | 0, 1; waiting for others 58%, a slower machine 30%, more work 12% |
| sum | 106 | 2.28 | 2.60 | 2.91 | 0, 1; waiting for others 66%, more work 17%, a slower machine 16% |
| update | 134 | 2.67 | 3.05 | 3.39 | 1, 7; a slower machine 57%, waiting for others 36%, more work 7% |

| share of the machines' time | all | central | east | west |
| --- | --- | --- | --- | --- |
| computing: sums, updates and loads | 4.3% | 4.0% | 5.3% | 3.5% |
| computing: tasks | 11.4% | 11.3% | 12.9% | 9.8% |
| on disk | 0.9% | 0.7% | 1.1% | 0.8% |
| sending: CPU time outside the worker | 16.6% | 16.5% | 16.6% | 16.6% |
| sending: the event loop's CPU time | 3.5% | 3.4% | 3.7% | 3.4% |
| waiting for a gradient | 13.2% | 10.8% | 25.8% | 1.8% |
| waiting for a later activation | 4.5% | 5.9% | 2.9% | 4.6% |
| waiting for other replicas' sums | 15.7% | 13.6% | 18.5% | 15.0% |
| waiting for the first activation of a step, or the codec | 24.1% | 25.0% | 14.4% | 34.0% |
| waiting, with no further job | 26.9% | 29.3% | 20.2% | 31.3% |

**What stands in the way.** The step is twice the limit, and machines compute for 16% of the time. It is one microbatch's latency plus the links' time for a burst, as before.

### 0.4.0 on 456 machines

| phase | machines | half finished, s | 90% | last | the last tenth: stages; causes |
| --- | --- | --- | --- | --- | --- |
| forward | 456 | 2.20 | 3.48 | 4.89 | 7, 6; waiting for others 68%, a slower machine 22%, more work 10% |
| backward | 456 | 3.33 | 3.85 | 5.03 | 7, 0; waiting for others 60%, a slower machine 31%, more work 9% |
| weight_gradient | 455 | 3.37 | 3.89 | 5.20 | 7, 0; waiting for others 55%, a slower machine 36%, more work 9% |
| sum | 452 | 3.80 | 4.78 | 6.02 | 1, 7; waiting for others 63%, a slower machine 34%, more work 4% |
| update | 456 | 5.96 | 6.53 | 7.37 | 7, 2; a slower machine 56%, waiting for others 42%, more work 2% |

| share of the machines' time | all | central | east | west |
| --- | --- | --- | --- | --- |
| computing: sums, updates and loads | 3.9% | 4.0% | 3.9% | 3.8% |
| computing: tasks | 32.7% | 32.3% | 32.2% | 33.7% |
| on disk | 0.6% | 0.6% | 0.6% | 0.6% |
| sending: CPU time outside the worker | 18.7% | 18.8% | 18.3% | 18.9% |
| sending: the event loop's CPU time | 4.4% | 4.7% | 4.2% | 4.3% |
| waiting for a gradient | 10.3% | 10.7% | 9.9% | 10.3% |
| waiting for a later activation | 3.4% | 3.5% | 3.2% | 3.6% |
| waiting for other replicas' sums | 30.1% | 29.6% | 30.9% | 29.6% |
| waiting for the first activation of a step, or the codec | 19.6% | 19.9% | 19.8% | 19.0% |
| waiting, with no further job | 0.0% | 0.0% | 0.0% | 0.0% |

**What stands in the way.** The step is 3.9 times a limit that ignores the links. A machine computes for as long as one of 24 does (2.1 s), but 90% have their last weight gradient after 3.9 s and the last one
after 5.2 s. All 57 replicas of a stage wait for that tail, and then for sums that take 1.2 to 1.4 s, against 0.7 s on 24 machines. The first commit took 61 and 51 s, against a target of 60.

### 0.4.0 at 1.3B

These machines have 4 or 8 cores. The sending rows are shares of one core, and the computing rows count any running job. No timed step is saved.

| phase | machines | half finished, s | 90% | last | the last tenth: stages; causes |
| --- | --- | --- | --- | --- | --- |
| forward | 24 | 32.98 | 41.84 | 47.98 | 6, 7; waiting for others 78%, more work 22% |
| backward | 24 | 40.49 | 43.28 | 49.71 | 0, 6; waiting for others 89%, more work 11% |
| weight_gradient | 24 | 42.04 | 44.95 | 50.51 | 6, 0; waiting for others 67%, more work 33% |
| sum | 24 | 47.06 | 54.20 | 63.25 | 2, 7; waiting for others 78%, more work 22% |
| update | 24 | 51.58 | 63.25 | 64.73 | 7, 2; waiting for others 67%, a slower machine 33% |

| share of the machines' time | all | central | east | west |
| --- | --- | --- | --- | --- |
| computing: sums, updates and loads | 20.9% | 15.6% | 17.5% | 31.5% |
| computing: tasks | 50.5% | 48.1% | 59.6% | 43.3% |
| on disk | 0.0% | 0.0% | 0.0% | 0.0% |
| sending: CPU time outside the worker | 26.5% | 26.1% | 24.4% | 29.6% |
| sending: the event loop's CPU time | 4.9% | 4.6% | 5.0% | 5.3% |
| waiting for a gradient | 5.0% | 2.8% | 11.5% | 0.4% |
| waiting for a later activation | 2.6% | 3.8% | 2.9% | 0.7% |
| waiting for other replicas' sums | 8.9% | 5.8% | 5.2% | 17.2% |
| waiting for the first activation of a step, or the codec | 12.1% | 23.9% | 3.3% | 7.0% |

**What stands in the way.** The step is 1.6 times the workers' CPU time, and 2.5 times the operations at the peak. The CPU time alone (31 s) would allow 3.5 times release 0.3.1.
Sums and updates take a fifth of the machines' time, and the last ones end 14 s after the next step has begun. 551 to 626 forward tasks run for 512 needed, against 904 to 948 with release 0.3.1.

On an idle Zen 5 machine with 8 cores, the final `plan --predict-only --lan-mbit-per-second 600` predicts 25.1 s per step. The earlier run on Zen 5 took 29.4 s. It was not run on Zen 4.

## The speed work of issue 52

The questions, written before any machine was started:

14. On 24 machines, why is the gain over 074dfce0 smaller than under `launch`? What is the CPU time outside the tasks spent on, and how much would overlapping steps gain at most?
15. On 498 machines, what does today's code wait for before its first commit (A405), and are three sites still slower than one (A406)? One machine cannot give so many workers a core each.
16. What do the changes gain on 24, 192 and 498 machines, and does the main job's loss hold over its 400 steps?

### Results

`fenmark` ran on Zen 4 machines with int8 peaks of 275 to 429 GOP/s, on the corpus's first 10M tokens, timed from step 5. The build was 9796674b with F414's fix; later commits change starts and bugs only.
The builds alternated. The 24 and the 192 machines ran at the same time, with separate links. Every commit of the new defaults had the digest of `farpipe train`. The other builds were not compared with their own `train`.

The limit is 21.0 trillion operations over the machines' peaks times their speeds (7.43 trillion per second): **2.83 s.**

| | s per step, each run | over the limit | goodput against 074dfce0 on 24 | target |
| --- | --- | --- | --- | --- |
| 074dfce0 | 9.65, 11.10, 10.03 | 3.5 | | |
| de0b64d2, before this work | 6.97, 7.64, 7.21 | 2.5 | 1.39 | |
| **Now, 24 machines** | 6.26, 6.19, 6.29 | **2.2** | **1.60**; pairs 1.54 to 1.79 | 2.0 and 1.7: **missed** |
| The same with synchronous steps | 6.87 | 2.4 | 1.46 | |
| **Now, 192 machines** | 3.87, 3.41, 3.42 | | **2.9**; the worst run 2.6 | 2.5 |
| The same with synchronous steps | 3.64, 4.04, 5.05 | | 2.5 | |
| efa8901, one run, steps 2 to 4 | 19.7 | 7.0 | 0.51 | |

So [delayed microbatches](delayed-microbatches.md) gain about 9% by themselves. [7-bit products](seven-bit-products.md), [the guests' gate](guest-noise.md) and [the transport](traffic-cpu-time.md) gain about 5% together,
which one run does not separate from noise. The workers' CPU time did not fall: 3.44 to 3.56 s each per step, against 3.44 to 3.58.

With one of stage 5's two replicas at 30% speed, steps took 6.95 s (90% of the goodput), and with it dead 6.67 s (94%); one run each. Earlier runs on Zen 5 had 99% and all of it, so **the faster step has less slack,**
although both are shorter than de0b64d2's step without a fault. The 1.3B job was not run. It stays synchronous, but gets 7-bit products.

**The loss,** at the configuration's rate of 0.02, with 128 validation microbatches and one seed: exact, uncompressed bf16 1.8271; de0b64d2 1.8422 (+0.83%); with 7-bit products 1.8432; with the delay 1.8467 (**+1.07%**).
Both changes together, which is the default, have no run of their own.

### Why `launch` had shown 1.71 times, and machines 1.20

The two figures came from different processors. `launch` ran on an AVX2 machine, and the cluster was Zen 5. This is de0b64d2 against 074dfce0, on 24 machines of each kind:

| cores | step, s: old, new | ratio | CPU s per worker and step: old, new | of them in the event loop | fill, drain, sums and update, s: old, new |
| --- | --- | --- | --- | --- | --- |
| Zen 3 (AVX2), one pair | 17.76, 11.52 | 1.54 | 10.39, 6.43 | 0.37, 0.33 | 5.9, 4.3 |
| Zen 4, medians of three | 10.03, 7.21 | 1.39 | 4.88, 3.56 | 0.27, 0.31 | 3.8, 3.0 |
| Zen 5, one pair | 6.19, 5.22 | 1.19 | 3.10, 2.46 | 0.24, 0.31 | 2.4, 2.5 |

Sampling and folding remove products, which are most of the time on AVX2 and far less of it on Zen 5. The tunnels, the event loop and the links' latency do not shrink, and the new code has about 40 updates per step
instead of 25 to 28, because of standbys and guests. The rest, from 1.54 to 1.71, is probably the tunnels, which `launch` lacks; that was not measured.

### Now on 24 machines

The first run, steps 5 to 13, which took 5.66 to 7.78 s. Times count from a step's first task. Steps overlap, so a step's tasks span almost two of those intervals.

| phase | machines | half finished, s | 90% | last | the last tenth: stages; causes |
| --- | --- | --- | --- | --- | --- |
| forward | 24 | 8.87 | 10.48 | 11.12 | 4, 0; waiting for others 93%, a slower machine 7% |
| backward | 24 | 10.09 | 10.80 | 11.30 | 0, 4; waiting for others 89%, a slower machine 11% |
| weight_gradient | 24 | 10.24 | 10.99 | 11.43 | 0, 4; waiting for others 89%, a slower machine 11% |
| sum | 24 | 10.55 | 11.06 | 11.33 | 0, 3; waiting for others 85%, a slower machine 15% |
| update | 24 | 11.09 | 11.65 | 11.91 | 0, 3; waiting for others 52%, a slower machine 48% |

| share of the machines' time | all | central | east | west |
| --- | --- | --- | --- | --- |
| computing: sums, updates and loads | 8.4% | 9.8% | 8.0% | 7.1% |
| computing: tasks | 73.8% | 71.2% | 76.8% | 73.6% |
| on disk | 1.0% | 1.1% | 1.0% | 0.9% |
| sending: CPU time outside the worker | 16.8% | 18.5% | 15.9% | 15.8% |
| sending: the event loop's CPU time | 5.0% | 5.5% | 4.9% | 4.4% |
| waiting for a gradient | 4.5% | 5.2% | 5.7% | 2.1% |
| waiting for a later activation | 3.7% | 3.8% | 4.2% | 2.9% |
| waiting for other replicas' sums | 5.5% | 6.8% | 4.0% | 5.6% |
| waiting for the first activation of a step, or the codec | 4.2% | 3.1% | 1.3% | 8.7% |

**What stands in the way.** Machines now compute for 82% of the time, against 69% with 074dfce0, so the schedule has little left. The workers' CPU time alone needs 4.1 s, and the kernel and the tunnels take another 17% of each core,
which makes about 5.2 s of the 6.26. The target is 5.66 s. Each machine must do less:

- 15 of the 39 updates per step are those of guests and standbys, and each also moves 5 to 10 MB. Without both, Zen 5 machines were 8% faster (4.55 and 4.65 s against 5.00 and 4.98, before the gate), but these uneven Zen 4 machines took 8.35 s.
  So guests need a cost that is measured, and must leave when they stop paying.
- Audits and moves repeat 8 to 9% of the forward tasks.
- The protocol's rounds take 3% of a core on average, and 6% on a leader's. Their profile is flat. Limiting their rate might gain 1%, and was not merged.
- A delay of 48 microbatches instead of 32 is modelled to gain 3%, and cost 0.4% of loss.

### Now on 192 machines

The second run, steps 5 to 19.

| phase | machines | half finished, s | 90% | last | the last tenth: stages; causes |
| --- | --- | --- | --- | --- | --- |
| forward | 165 | 4.50 | 5.60 | 6.56 | 4, 3; a slower machine 63%, waiting for others 19%, more work 18% |
| backward | 164 | 5.43 | 6.11 | 6.87 | 1, 4; a slower machine 57%, waiting for others 34%, more work 9% |
| weight_gradient | 164 | 5.47 | 6.15 | 7.03 | 1, 4; a slower machine 59%, waiting for others 32%, more work 9% |
| sum | 136 | 6.01 | 6.62 | 6.87 | 0, 1; waiting for others 76%, a slower machine 17%, more work 7% |
| update | 164 | 6.76 | 7.13 | 8.18 | 4, 0; a slower machine 71%, waiting for others 20%, more work 10% |

| share of the machines' time | all | central | east | west |
| --- | --- | --- | --- | --- |
| computing: sums, updates and loads | 7.1% | 9.2% | 5.7% | 6.0% |
| computing: tasks | 20.0% | 23.6% | 18.3% | 17.3% |
| on disk | 1.2% | 1.3% | 1.1% | 1.0% |
| sending: CPU time outside the worker | 16.7% | 17.9% | 15.2% | 16.9% |
| sending: the event loop's CPU time | 4.2% | 4.8% | 3.6% | 4.0% |
| waiting for a gradient | 16.9% | 16.7% | 29.4% | 2.9% |
| waiting for a later activation | 9.2% | 9.9% | 5.7% | 12.2% |
| waiting for other replicas' sums | 22.9% | 26.1% | 19.9% | 22.4% |
| waiting for the first activation of a step, or the codec | 12.0% | 11.0% | 3.6% | 22.8% |
| waiting, with no further job | 11.9% | 3.4% | 17.4% | 16.5% |

**What stands in the way.** Machines compute for a quarter of the time. An undelayed microbatch must still cross the pipeline between two updates of stage 0, and a quarter of the forward tasks are repetitions.

### 498 machines

A model of 2M parameters in 8 stages, with 996 microbatches of 32 tokens, every stage in every site, and three `--join` addresses. Each row is one run of three sites and one of east alone.
Up to 34 steps were compared with `farpipe train`, on one worker or on all of east, and were equal.

| build, cores | first commit, s | three sites, s per step from step 5; the last 16 | one site | ratio |
| --- | --- | --- | --- | --- |
| de0b64d2, Zen 4 | 34 | 1.2; 1.09 | 0.9; 0.81 | 1.35 |
| First versions of both fixes, 486 Zen 5 | 15.1 | 1.79; 2.20 | 0.81; 0.76 | 2.9 |
| A406's fixes only, Zen 3 | 42 | 1.07; 0.87 | Only 12 steps | |
| **e6657846, Zen 3** | **17.1** | 1.03; 0.89 | 1.21; 1.12 | **0.8** |

The third row was meant to be the final build. It was made from a branch in the middle of a rebase, which nobody checked before the machines started.

[A405](bug-A405-slow-start.md) misses its 15 s by 2 s, on the slowest kind of core. East's workers had joined after 3.4 to 5.1 s, so the rest is the wait before step 1 and that step. Step 2 took another 8.2 s. Neither was examined.
[A406](bug-A406-more-sites-are-slower.md) holds in that run, but only east was timed alone.
