# Measurements of version 0.1.0

The figures that the manual gave for version 0.1.0, with the commits and the missed targets.


## Goodput

Each worker has its own one-core virtual machine (AMD Zen 5), set up as in [deployment.md](../docs/deployment.md), and the configuration's rates and
round trips are imposed on the packets between sites (MTU 60,000). The hosts are shared: cores differ by up to 1.8x, the step limit drifted
by up to 20% between runs, and the network tunnel takes CPU time from the workers. Differences under 10% in tokens/s are not significant.

```sh
# on each machine, with its entry of cluster.workers; `farpipe throttle --speed 0.5 --` goes in front where speed = 0.5
farpipe worker configs/fenmark.toml --name s0a --stage 0 --site east --threads 1 --trace trace.json ...  # as in deployment.md
benchmarks/run_benchmark.py fenmark fenmark-linkbound fenmark-spread   # the same workers on one machine with 24 or more cores
```

Commit 788de73. Each run ends after 7 or 8 commits, and omits the first two steps, in which the links' rates ramp up. A range is three runs,
alternating with the tag `baseline`; other cells are one run. The [step limit](../docs/launch.md#output) comes from the traces' payload bytes and
wall times per task, so it includes what the network takes from a running task, and limit / median is higher than by `launch`'s CPU times.
All runs at ratio 8 had the digests of `farpipe train`. [All runs](independent-check.md#goodput-after-the-fourth-pass).

| benchmark | ratio | tokens/s | tag `baseline` | median step, s | limit / median | longest / median | peak MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `fenmark` | 8 | 13,100 to 14,700 | 11,700 to 12,300 | 8.8 to 10.1 | 86 to 91% | 1.03 to 1.15 | 961 to 984 |
| `fenmark` | 1 | 9,900 | 9,800† | 13.4 | 84% | 1.06 | 1,206 |
| `fenmark-spread` | 8 | 11,500 | 10,800† | 11.3 | 87% | 1.07 | 954 |
| `fenmark-spread`, commit 2b85062† | 1 | 7,900 | 7,800 | 16.4 | 75% | 1.09 | 991 |
| `fenmark-linkbound` | 32 | 14,600 | | 8.8 | 86% | 1.12 | 965 |
| `fenmark-linkbound` | 16 | 13,100 | | 9.8 | 86% | 1.11 | 940 |
| `fenmark-linkbound` | 8 | 8,900 | 7,200† | 14.7 | 72% | 1.02 | 922 |
| `fenmark-linkbound` | 1 | | 1,200†, with `launch` | | | | |

† Measured [on other hosts](speed-trade-offs.md), with the second step included.

On `fenmark`, goodput is 1.07, 1.15 and 1.19 times the [baseline](baseline.md)'s in the three pairs. What each part contributes:

- **Compression:** 1.3 to 1.5x on `fenmark`, and 1.4x on `fenmark-spread` at commit 2b85062. On `fenmark-linkbound`, about 7x at ratio 8, 11x at 16
  and 12x at 32, against the baseline's uncompressed run. [Ratio 32 costs about 3% in loss](measurements-0.3.0.md#loss-of-compression).
- **Scheduling:** the baseline reaches 76 to 80% of `fenmark`'s step limit, 6 to 15 points less in each pair. At commit 2b85062, dynamic routing gave
  1.15x the goodput of `runtime.routing = "planned"`, or 1.09x relative to each run's step limit.
- **Kernels:** see [below](#kernels). On these machines their gain is within the drift: the compute limit is 7.6 to 9.1 s, and 8.3 to 8.5 s for the
  baseline, whose quantizer is cheaper.

Rows marked * are from `farpipe launch` on a 32-core Zen 5 virtual machine of a shared host, one run each
([all runs](scheduling.md#real-runs)).

| target | measured | notes |
| --- | --- | --- |
| limit / median of 85% | Above; by CPU times, `fenmark` 80 to 84%* and `fenmark-spread` 74 to 77%* | Met by wall times, except on `fenmark-linkbound` at ratio 8, where fill and drain alone allow 84%. Missed by CPU times: audits and the network thread take 7.5 points, and the slowest stage idles between steps for longer than the deferred work that fits in 1 GiB |
| 95% with `update_delay = 1` | 87%* | Missed: audits and the network thread allow 92.5%. The delay needs a third more steps for the same loss, so it is off |
| A replica at 30% speed: 95% within 2 steps | 93% in the next step, 94% after it* | Missed, against the new step limit, for the same two costs |
| 99th percentile / median of 1.2 | 1.26* | Missed: the longest of 75 consecutive steps, over which the host's speed drifted. The whole run of 101 steps gave 1.90, with a compiler running during 7 of the others |
| 3.4x with 4 threads | 3.5x | See [Threads](#threads) |
| Codec, hashing, saving and TLS under 10% of CPU time | [13.7%](measurements-0.3.0.md#error-and-cpu-time-of-the-quantizers) | Missed. The codec's matrix products alone take 7.5%, at the peak rate |
| A worker under 1 GiB, and flat | 531 to 999 MiB after 101 steps* | In 220 steps of three stages, full workers grew by 1 MiB after step 83. It exceeds 1 GiB at ratio 1 and with the delay (1,070 MiB*); `runtime.activation_memory_mib` lowers it |
| Links full at 90 ms and 0.1% loss | 134 to 168 of 200 Mbit/s | Missed, with and without loss; see [Transport](#transport) |

## Against PyTorch

`benchmarks/compare_pytorch.py` runs both systems on a configuration's workers: one pinned core each at its
`speed`, in one network namespace per site, with each link's rate limited by `tbf` and no added latency. The peer is
PyTorch 2.10 with `torch.distributed.pipelining` and data-parallel replicas over gloo, on the same model and
optimizer. It sends bf16, and neither saves nor validates; farpipe's steps include saving and committing.

```sh
make && make peer && scripts/build_corpus.py
sudo build-peer/bin/python benchmarks/compare_pytorch.py configs/fenmark.toml --steps 8 \
  --systems farpipe pytorch:by-speed:overlapped-2
sudo build-peer/bin/python benchmarks/compare_pytorch.py configs/fenmark-linkbound.toml --steps 6 --pytorch-steps 1 \
  --systems farpipe:16 farpipe:32 pytorch:one-site:overlapped-1
```

Commit 788de73, on an otherwise idle 32-core Zen 5 virtual machine whose shared host varied in speed by over 20%. The systems
alternated, farpipe for 6 to 8 timed steps and PyTorch, in bf16, for 1 or 2.

| benchmark | farpipe, tokens/s | best PyTorch, tokens/s | quotient | target |
| --- | --- | --- | --- | --- |
| `fenmark`, ratio 8, three rounds | 20,461, 18,284, 16,479 | 8,595, 6,703, 6,921 | 2.4, 2.7, 2.4 | 3 |
| `fenmark-linkbound`, ratio 16 | 18,305 | 2,263 | 8.1 | 12 |
| `fenmark-linkbound`, ratio 32 | 19,444 | 2,263 | 8.6 | |

Both targets are missed. On `fenmark` neither system is link-bound, so the quotient is mostly that of the [kernels](#kernels), 2.8, less the codec's
CPU time. The peer's workers are reassigned to stages by speed, while farpipe keeps the configured placement, and its schedule overlaps transfers with
computation, which is 1.27 times as fast as the stock 1F1B. On `fenmark-linkbound` the peer's best placement found is a single pipeline inside one
site, which crosses no link. The quotient can therefore not exceed about 9, farpipe's compute-bound goodput over that one. Ratio 32 is just outside the
[loss limit](measurements-0.3.0.md#loss-of-compression).

## Transport

Real workers on AMD EPYC virtual machines of shared hosts, with default kernel settings (BBR, `net.core.wmem_max` at 4 MiB). The first step, in
which the [link's rate](../docs/architecture.md#links) is found, is left out. [The journal](link-scheduling.md) has every run and the roofline.

| run | machines, MTU | step, s | payload on the busiest link | live sessions closed |
| --- | --- | --- | --- | --- |
| `fenmark-linkbound`, ratio 8 | 24, 60,000 | 14.4 to 14.7 | 73% of 12.5 Mbit/s; fill and drain allow 84% | 0 in 78 s |
| `fenmark-spread` at 3 Mbit/s | 3, 1,500 | 218 (one step) | not measured | 1 in 9 minutes |
| Two stages, 200 Mbit/s, 90 ms, 0.1% loss | 2, 1,500 | 12.8 to 16.0 (four runs) | 134 to 168 Mbit/s each way | 0 |
| The same without loss | 2, 1,500 | 13.5 to 16.2 | 133 to 159 Mbit/s each way | 0 |

The last two rows have two workers per stage, and 512 uncompressed microbatches of 1,024 tokens at hidden size 256, so the link is the limit.
Headers, fill and drain would allow about 184 Mbit/s. The loss costs nothing measurable, but the link is not full: TCP's bursts overflow its queue.

The sessions alone, without the arbiter that workers put above them:
`build/benchmarks/transport/transport_benchmark`, as root, saturates an emulated packet link (MTU 1500, 90 ms round trip, a 100 ms
tail-drop queue) with real sessions. Ranges of three 30 s runs on a busy Zen 5 virtual machine, with `net.core.wmem_max` at 4 MiB.
Headers leave 96% of a link's rate for payload.

| options | payload Mbit/s | control round trip, median ms | live sessions closed |
| --- | --- | --- | --- |
| `--mbit 200 --loss-percent 0.1` | 150 to 167 | 112 to 137 | 0 |
| `--mbit 200 --loss-percent 0.1 --sessions 9` | 184 to 187 | 193 to 197 | 0 |
| `--mbit 200` | 166 | 181 to 183 | 0 |
| `--mbit 12.5 --sessions 9` | 11.8 to 11.9 | 191 to 264 | 0 |
| `--mbit 3 --sessions 9` | 2.8 to 2.9 | 384 to 543 | 0 to 4 |
| `--mbit 3 --sessions 32` | 2.3 to 2.5 | 878 to 1,279 | 10 to 21 |

On loopback (`--mbit 0`), both ends together need one second of CPU time per 3.1 to 4.0 Gbit.

## Kernels

```sh
make peer && cmake --preset release && cmake --build build --target kernel_benchmark
python3 benchmarks/compare_kernels.py --python build-peer/bin/python
python3 benchmarks/compare_kernels.py --python build-peer/bin/python --model 1300m --rounds 3
```

The script alternates farpipe, oneDNN 2.6 and PyTorch 2.10 (eager bf16) on one core, with 2,048 tokens.
Cells are median (range) of 15 rounds, or 3 at 1.3B; ratios compare best rounds. The machine was a Zen 5
virtual machine with 32 cores and a measured bf16 peak of 449 GFLOP/s. The benchmark ran at high priority under a load average of 75 to 100,
which widens the ranges and makes the last column a lower bound.

| forward and backward | ms | of peak | PyTorch ms | against PyTorch | 4 threads against 1 |
| --- | --- | --- | --- | --- | --- |
| 20M block | 124 (106-203) | 80% | 371 (293-562) | 2.8x | 2.0x |
| 20M head and loss | 74 (67-107) | 86% | | | 2.5x |
| 1.3B block | 1920 (1837-2115) | 82% | 3295 (2931-3922) | 1.6x | 2.6x |
| 1.3B head and loss | 2155 (2140-2159) | 83% | | | 3.4x |

FLOPs count half of the attention matrix and no recomputation. Attention uses at most heads x sequences threads.

GEMM in GFLOP/s. The forward product has prepacked weights; the weight gradient includes packing both factors.

| inputs x outputs | forward | oneDNN | ratio | weight gradient | oneDNN | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| 512 x 512 | 366 (215-402) | 380 (220-413) | 0.98 | 359 (312-391) | 313 (180-374) | 1.04 |
| 512 x 640 | 383 (267-423) | 382 (230-420) | 1.01 | 345 (212-390) | 273 (164-345) | 1.13 |
| 640 x 512 | 378 (286-415) | 384 (191-422) | 0.98 | 356 (204-391) | 319 (161-367) | 1.06 |
| 512 x 4096 | 389 (239-424) | 374 (346-413) | 1.03 | 368 (312-400) | 282 (193-358) | 1.12 |
| 4096 x 512 | 385 (208-425) | 335 (242-392) | 1.08 | 352 (308-390) | 277 (240-308) | 1.27 |
| 2048 x 2048 | 387 (379-389) | 383 (376-395) | 0.98 | 352 (339-370) | 256 (244-293) | 1.26 |
| 2048 x 5632 | 378 (366-388) | 372 (367-382) | 1.02 | 379 (353-393) | 279 (246-295) | 1.33 |
| 5632 x 2048 | 359 (358-376) | 359 (357-386) | 0.97 | 356 (351-369) | 269 (242-312) | 1.18 |

## Threads

`benchmarks/thread_scaling.py worker pipeline` times steps of 32 of `fenmark`'s microbatches, with one worker per stage. The ceiling is the
total speed of four independent one-thread runs. Each value is one run on a 32-core Zen 5 virtual machine whose cores were all busy
with other jobs of lower priority, which explains the spread.

| workload | step with 4 threads, s | against 1 thread | ceiling |
| --- | --- | --- | --- |
| `worker`: one stage with the embedding, a layer and the head | 1.71, 1.87, 1.74 | 3.54, 3.52, 3.67 | 3.47, 4.01, 3.13 |
| `pipeline`: four stages | 1.37, 2.64 | 3.76, 2.65 | 4.29, 3.19 |

## Faults

`fenmark` on the machines of [Goodput](#goodput), at commit 788de73, with one fault every three steps of one run. A fault-free step took 9.1 to 9.4 s.
The cost of a lost replica is the step in which it fails, minus the next step without it. It can be negative: the replica did part of the first,
and steps vary by 1 to 2 s. [The journal](independent-check.md#cost-of-a-fault-after-the-fourth-pass) has every trial.

| fault | step at the fault, s | cost | target |
| --- | --- | --- | --- |
| A replica crashes (4 trials) | 9.4 to 13.5 | -2.3 to 1.4 s | Half a step, 4.6 s |
| A replica goes silent (4 trials) | 11.2 to 19.9 | -1.6 to 3.5 s | 2 s more |
| One preemption a minute, replaced by an empty worker after 1 s (3 minutes with, 3 without; commit 4877819) | | 99% of the fault-free goodput | 90% |

The longest time between two commits, on the same machines with a small model whose step takes 0.6 to 0.8 s. One trial each, at commit f92b34c:

| fault | `fenmark`, s | `fenmark-spread`, s |
| --- | --- | --- |
| Power loss of all machines, restarted after 2 s | 7.1 | 9.8 |
| All sites cut from one another for 20 s | 22.0 | 5.1, when they merge |
| Every stage's leader goes silent | 6.1 | 5.5 |
| Every link's arbiter crashes, and restarts after 5 s | under 4 | 5.0 |
| Every link's arbiter goes silent | 4.2 | 5.6 |
| One disk at 1 MiB/s | under 4 | under 4 |
| Every disk of a stage hangs | 9.8 | not measured |
| A site is wiped and replaced by empty workers (`snapshot_every = 10`) | 24.0 | under 4 |

## Scale

In all runs there are 8 stages, three sites with `fenmark`'s links, every stage in every site, and 16 microbatches per replica. Each was made once.
farpipe trains on 400 machines. The only run on 1,000 [failed to admit most workers](#1000-machines).

### Simulated

    build/tests/simulation/simulate --scale 100 200 400 1000    # 14 minutes on 4 cores of a loaded machine

The real protocol at commit 50f8e95, with the 20M model's transfer sizes and 0.11 s per microbatch. A third of the workers run at half speed,
and every speed fluctuates by 30%. The protocol's own CPU time is not simulated. Control bytes are sent plus received, and the heap is that of a
worker with a minimal model.

| workers | 24 | 100 | 200 | 400 | 1,000 |
| --- | --- | --- | --- | --- | --- |
| step, s | 5.32 | 5.54 | 5.63 | 5.74 | 6.25 |
| goodput per unit of speed | 100% | 95% | 96% | 93% | 85% |
| first commit, s | 5.68 | 7.17 | 8.36 | 9.91 | 10.73 |
| sessions, median / maximum | 15 / 23 | 24 / 32 | 23 / 31 | 26 / 47 | 29 / 63 |
| sessions opened per worker and step | 0.0 | 1.3 | 1.4 | 3.0 | 4.3 |
| peak sessions with start and faults, all / older than 1 s | 23 / 23 | 99 / 44 | 173 / 64 | 316 / 76 | 716 / 87 |
| control kB/s, median / maximum | 6 / 10 | 7 / 24 | 6 / 35 | 6 / 54 | 6 / 76 |
| heap kB, median / maximum | 314 / 465 | 395 / 796 | 452 / 1136 | 551 / 1674 | 839 / 3936 |
| busiest link, MB/s | 14.4 | 16.2 | 11.6 | 13.2 | 14.5 |
| most control on a link, kB/s | 13 | 40 | 57 | 75 | 112 |
| a site at half speed, steps | 1.08 | 1.06 | 1.08 | 1.06 | 1.15 |
| commit gap, 10% killed, steps | 0.96 | 1.12 | 1.08 | 1.05 | 1.12 |
| commit gap, 10% join, steps | 1.07 | 1.08 | 1.01 | 1.03 | 1.28 |
| commit gap, a site cut off, steps | 1.45 | 1.77 | 1.70 | 1.62 | 1.59 |

With `--dial-delay-ms 4000`, each first connection takes up to 4 s longer. At 1,000 workers, the first commit then takes 15.7 s, the three gaps are 1.36, 2.43 and
1.57 steps, and the peak is 290 sessions. [architecture.md](../docs/architecture.md#large-clusters) lists what still grows with the cluster.

### A fixed batch

    build/tests/simulation/simulate --fixed-batch 24 48 72 100 150 200 300 400 600 1000 --count 3 --task-factor 2.7    # 4 minutes on 8 cores

The same simulated clusters with 64 microbatches, at commit 17ecf39. A step is the mean of twelve steps and three seeds, and no seed is more than 3.5% from
that mean. For the gap, the site that computes the most loses power.

| workers | 24 | 48 | 72 | 100 | 150 | 200 | 300 | 400 | 600 | 1,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.11 s per microbatch: step, s | 6.13 | 4.85 | 3.82 | 3.65 | 3.54 | 3.19 | 3.11 | 1.81 | 1.70 | 1.63 |
| longest commit gap, s | 9.1 | 7.9 | 7.0 | 7.2 | 8.5 | 6.8 | 7.0 | 6.7 | 6.4 | 7.0 |
| 0.3 s per microbatch: step, s | 11.91 | 8.51 | 6.89 | 6.34 | 5.67 | 5.37 | 5.03 | 4.81 | 4.60 | 4.11 |
| longest commit gap, s | 19.1 | 11.2 | 9.9 | 9.6 | 9.0 | 9.1 | 9.0 | 8.4 | 9.1 | 9.0 |

With the fast tasks, one site computes from 400 workers on, and the links to the standbys allow 1.5 s. The gap is then up to 4.3 steps, because the two remaining sites share one
link for all totals ([journal](standbys.md#takeover)). When a partition of the standby sites heals, commits wait once for a state transfer to a second site: 36 s at
400 workers (commit 13a5efb).

### 300 processes on one machine

`benchmarks/many_workers.py --workers 300 --output runs/many`: a tiny model at equal speeds, on 32 Zen 5 cores, at commit f896f7f. The first commit takes 14 s and a step 2.3 s.
The longest commit gap is 2.8 s after killing 30 workers, 3.7 s after 30 join, and 3.9 s after cutting off the leaders' site. All 16 commits equal `farpipe train`'s.

### Separate machines

`fenmark`'s model on one-core AMD EPYC virtual machines of shared hosts, a third of them under `farpipe throttle --speed 0.5`. Each runs
`farpipe worker configs/fenmark.toml --set training.microbatches=M --trace FILE ...`, with M twice the workers. Their speeds differ by a factor of 2 or more, and their
network is made of tunnels that use the same core. A step is the mean from step 3 on, of five to seven steps. A worker's measured speed is the inverse of its
tasks' wall time per microbatch, so it also excuses the CPU time that its networking takes from them.

| workers | 24 | 96 | 400 | 400, other machines |
| --- | --- | --- | --- | --- |
| commit | 0c5434f | 0c5434f | fae26f1 | bb8ebe7 |
| step, s | 9.9 | 12.3 | 17.3 | 19.9 |
| tokens/s | 10,000 | 31,900 | 94,800 | 82,400 |
| median microbatch at full speed, s | 0.29 | 0.32 | 0.41 | 0.42 |
| goodput per unit of measured speed | 100% | 89% | **79%** | **70%** |
| goodput per unit of nominal speed | 100% | 80% | **57%** | **50%** |
| first commit after the last start, s | 17 | 28 | 42 | 51 |
| sockets (two per session), median / maximum | 38 / 47 | 52 / 77 | 75 / 140 | 75 / 180 |
| most sockets, with the start and faults | 55 | 127 | 279 | 255 |
| control kB/s sent, median / maximum | 3.8 / 5.9 | 2.7 / 8.5 | 3.5 / 20 | |
| peak MiB, median / maximum | 682 / 990 | 700 / 1,021 | 860 / 1,047 | 710 / 1,040 |
| busiest link, MB/s | 5.7 | 5.7 | 3.0 | |
| most control on a link, kB/s | 12 | 25 | 55 | |
| step with 64 microbatches (steps 3 to 7; to 5 for 24), s | 12.2 | 8.0 | **9.3** | **8.8** |

Bold figures miss their targets: 80% at 400 workers, and no slower step with more machines. At that size the hosts are slower, and each step waits 3 to 9 s for the slowest
transfer of a sum. The [journal](scale.md#400-machines-with-the-second-design) has the traces, and two later changes whose gain is not measured.

In the first run on 400 machines:

- The longest commit gap was 18.2 s after killing 40 workers, 16.0 s after 40 empty ones joined, and 20.9 s after cutting off the leaders' site (30 s inside that site).
  All joiners computed within 7.3 s.
- Moves between stages took the last stage from 50 to 63 replicas, and no step meanwhile exceeded 17.9 s.

In every run of the table, every commit on every machine equals `farpipe train`'s.

### 1,000 machines

One run of 195 s at commit a5e1744, with 2,000 microbatches, in four sites of 250. Of the 250 workers whose logs were collected, 66 joined; the eight workers named in `--join` were
overloaded. The only commit came after 181 s, against a target of 60, and equals `farpipe train`'s. Goodput and faults were not measured.

Joining has [changed since](joining.md), and was retested only on one machine. Of 1,000 processes that name eight half-speed workers, all were admitted within 26 s
instead of 246. When all 1,000 started together and shared 32 cores, admission took 107 s, and by 112 s each had two commits, equal to `farpipe train`'s.
Start more than 400 machines in groups.

## 1.3B shapes

`configs/1300m.toml` has 1.36B parameters in 8 stages, and 14 steps of 8 microbatches of 2,048 tokens. Memory is each process's `VmHWM`.
The [journal](large-model.md) has the design and the runs that failed.

### Eight stages on nine machines

One `farpipe worker` per stage ran in one site, with the default `[runtime]`. After commit 1, an empty replica of stage 7 joined over
200 Mbit/s with a 60 ms round trip. While step 7 was being copied, all nine workers were killed, and restarted with empty page caches.
All 14 commit digests equal those of `farpipe train`, and no disk or session timed out.

This is one run, of commit dbe8d70 with fae26f1 applied, on Zen 5 virtual machines. The site's network was made of tunnels, on which plain TCP
reached 20 and 51 MB/s between the two slowest pairs. The data came from `farpipe prepare /usr/lib/python3.11/*.py --vocab-size 32000`.

| time | s |
| --- | --- |
| Start to the first commit | 104 |
| Between commits: mean (290 tokens/s) and range | 57 (31 to 77) |
| The same, for the four commits until the joiner computed | 43, 67, 76, 31 |
| The joiner's start to its state, which shares the link with the totals of the next steps and alone would take 97 s | 142 |
| The joiner's start to its first microbatch of a step | 205 |
| The kill to the next commit | 37 |
| Copying a state to another stage's disk, as every step of a stage with one replica must | 7 to 68 |
| An update: each worker's median | 6 to 9; 19 on one machine |

| sizes in GiB | stage 0 | stages 1 to 6 | stage 7 | joiner |
| --- | --- | --- | --- | --- |
| Threads and cores | 5 | 4 | 6 | 6 |
| State | 1.91 | 1.54 | 2.25 | 2.25 |
| Peak memory | 11.7 | 10.0 to 10.7 | 15.4 | 12.3 |
| [Memory bound](#what-to-provide) | 26.0 | 22.3 | 31.0 | 31.0 |
| Memory below which a worker refuses to start | 5.9 | 4.9 | 6.9 | 6.9 |
| Peak disk use, with other stages' copies | 5.7 | 8.1 to 13.0 | 6.7 | 6.7 |

`farpipe train --threads 10` took 105 s per step and 57 GiB of memory, on a loaded machine.

### On one machine

```sh
cd benchmarks/large_model
farpipe launch two_stages.toml --faults faults.toml --output ../../runs/large --no-pin
farpipe launch lagging_replica.toml --faults lagging_replica_faults.toml --output ../../runs/lag --no-pin
```

The first runs the first and the last stage through a kill of both workers and a join over 200 Mbit/s; its 18 digests equal those of
`farpipe train`. The second is the worst case of memory, with states of 0.43 GiB: four replicas, a fifth that lags by 8 steps, and a stall.
Both ran on a loaded Zen 5 virtual machine with 32 cores.

| run | peak memory, GiB | bound |
| --- | --- | --- |
| `two_stages.toml`: stage 0 and its joiner; the last stage (one run) | 9.4; 11.6 | 22.5; 25.9 |
| `lagging_replica.toml` (three runs) | 3.4 to 3.5 | 5.6 |
| The same with `training.update_delay = 1` (one run) | 5.1 | 7.2 |

### What to provide

**Memory.** A worker warns at start if its machine or control group has less than the sum of these terms. The bound is computed, not enforced.
P is the number of values in a stage's gradient: 222M on stage 0, 191M on stages 1 to 6 and 255M on stage 7.

| term | bytes |
| --- | --- |
| Three states, of the last commit and two steps ahead, with their packed weights | 3 x (state + 4 P) |
| The gradient sum; two with `training.update_delay` | 8 P |
| Encoded sums: 6 for each of 4 steps, and 8 totals for a replica that lags. A stage's only replica holds 3 | 32 x 1.5 P |
| A rounded gradient per thread, up to the number of stored microbatches | 2 P each |
| Activations, of 0.4 GiB per microbatch and 0.53 on stage 7 | `runtime.activation_memory_mib` and one microbatch |
| State transfers and cached blocks | 512 MiB |

A worker that serves `farpipe export` reads one more state.

**Disk.** `checkpoint.keep_last` + 3 + `checkpoint.keep_snapshots` states of the worker's own stage and of two others. The check at start asks for
that much, less the snapshots that the run is too short for. A stage with two replicas needs copies of its snapshots only. `farpipe train` needs
`checkpoint.keep_last` + 1 + `checkpoint.keep_snapshots` states of every stage.

**Disk speed.** 32 MiB within `runtime.disk_timeout_ms`, which is 3.4 MB/s by default, at any model size.
