# The final figures of 0.3.0 on 24 machines

These are of commit ead3f77. [protocol-costs.md](protocol-costs.md) has the larger clusters, and [measurements-0.3.0.md](measurements-0.3.0.md) the figures of an earlier commit.

Method: `compare_builds.py configs/fenmark.toml` and `report_steps.py`; 24 one-core Zen 5 virtual machines (8/9/7) whose speeds differ by up to a factor of 2; 200 Mbit/s, 40/90/65 ms, 4 ms of jitter, 0.1% loss, MTU 1,500.
Seconds per step.

## fenmark (slots of 68 s, alternating, from step 3: four or five steps per run, and two for 0.2.0)

| build | runs | median |
| --- | --- | --- |
| 0.3.0 | 8.04, 7.51, 8.11 | 8.04 |
| 0.2.0 | 13.89, 12.20, 14.68 | 13.89 |

1.73x by medians; the pairs give 1.73, 1.62 and 1.81. The busiest site computes for 75 to 77% of the step. Repeated forward passes 8.5 to 9.8% (audits about 5.4); 28 to 30 updates per step. Step 2's digest is 2d6fd75d in all six 0.3.0 runs, faults included.

## Faults (one run each, from 25 s, which is during step 2; timed from step 3; against the median 8.04)

| fault | step | goodput |
| --- | --- | --- |
| Leader and coordinator at 30% (`--fault s3a:0.3:25:99`) | 8.21 | 98% |
| Dead worker (`s5a:0:25:99`) | 7.76 | 104%, so within the noise |
| Straggler at 30% that moves every 10 s (s2a, s5b, s0a, s4a, s1b) | 8.22 | 98% |

The fault-free runs differ by 8%. Against the fastest, these are 91, 97 and 91%. An earlier build kept 90% with the moving straggler (two runs of 88 s), and the simulator gives 89%.

## Uneven clusters (`--run 'LABEL BINARY --layout NAME'`, benchmarks/uneven_layouts.toml; slots of 55 s, alternating, from step 2, ONE run each)

| layout | 0.3.0 | 0.2.0 | 0.1.0 | against the faster | an earlier pass: 2976a41, 0.2.0, 0.1.0 |
| --- | --- | --- | --- | --- | --- |
| scattered | 5.72 | 8.50 | 9.30 | 1.49x | 6.25, 9.82, 9.71 |
| overlapping | 5.91 | 8.15 | 7.34 | 1.24x | 6.53, 10.03, 8.88 |
| few_microbatches | 2.83 | 4.34 | 3.78 | 1.34x | 2.84, 4.73, 3.67 |
| mixed_speeds | 6.86 | 11.89 | 10.60 | 1.55x | 7.70, 11.29, 11.00 |
| sparse (12 workers) | 6.34 | 7.37 | 8.85 | 1.16x | 6.10, 11.16, 17.99 |

Nothing was tuned to these. Step 2's digests of 0.3.0 equal those of `farpipe train` in all five.

## `launch` on one 8-core Zen 5 machine (a slightly earlier build; commits, alternating)

| layout | this | 0.1.0 |
| --- | --- | --- |
| One site, steps of 37 ms, 15 s | 382, 356, 353 | 405, 413, 383 |
| A site behind 40 Mbit/s, 22 s; without that site | 65, 68; 88, 73 | 71, 58 |

The first is 9% behind in all, and 5% after the first commit. The second has 83% of the cluster without the site over the whole 22 s, and 89 to 97% in its second 10 s; another job may have run beside its second pair.

## `launch` on one 32-core machine

One 32-core Zen 3 virtual machine (AMD EPYC, family 25, model 1; AVX2), release builds, three alternating runs, no warm-up.
The tokens come from every sixth header of /usr/include: `farpipe prepare headers.jsonl --vocab-size 4096 --validation-fraction 0.05`.
Step times are the gaps in `commits.jsonl`. The host was contended in pair 3: the virtual CPUs waited 912 s (0.2.0) and 983 s (ead3f77)
in total, against 0 to 67 s in the other runs. Later commits change src/protocol and src/audit, and were not timed.

### fenmark

    farpipe launch configs/fenmark.toml --output DIR --set training.steps=6

The limit is `step_limit_seconds` of `summary.json` (site central in every run), over the mean step. Step 6 includes the final validation.

| | pair 1 | pair 2 | pair 3 | by medians |
| --- | --- | --- | --- | --- |
| Steps 3 to 6, tokens/s, ead3f77 | 7,944 | 9,988 | 4,711 | 7,944 |
| Steps 3 to 6, tokens/s, 0.2.0 | 5,254 | 5,850 | 3,938 | 5,254 |
| Speed-up (target 1.3x) | 1.51x | 1.71x | 1.20x | 1.51x |
| Limit / step, ead3f77 (target 80%: missed) | 70% | 70% | 57% | 70% |
| Limit / step, 0.2.0 | 65% | 67% | 62% | 65% |
| Steps 3 to 5, tokens/s, ead3f77 | 8,308 | 11,092 | 5,127 | 8,308 |
| Steps 3 to 5, tokens/s, 0.2.0 | 5,875 | 6,023 | 4,220 | 5,875 |
| Speed-up, steps 3 to 5 | 1.41x | 1.84x | 1.21x | 1.41x |
| Limit / step, steps 3 to 5, ead3f77 | 73% | 77% | 62% | 73% |
| Limit / step, steps 3 to 5, 0.2.0 | 73% | 69% | 66% | 69% |

| run | seconds of steps 1 (with the start) to 6 | limit, s |
| --- | --- | --- |
| 0.2.0, 1 | 24.74, 20.95, 21.52, 24.09, 21.32, 32.85 | 16.24 |
| ead3f77, 1 | 19.34, 16.18, 16.76, 15.48, 15.09, 18.66 | 11.52 |
| 0.2.0, 2 | 19.39, 19.15, 21.81, 21.90, 21.58, 24.34 | 14.92 |
| ead3f77, 2 | 15.40, 12.24, 11.67, 11.88, 11.90, 17.04 | 9.16 |
| 0.2.0, 3 | 24.92, 28.53, 32.31, 30.96, 29.91, 39.97 | 20.51 |
| ead3f77, 3 | 27.12, 23.35, 25.56, 24.77, 26.36, 34.60 | 15.82 |

### fenmark-linkbound at 8x

    farpipe launch configs/fenmark-linkbound.toml --output DIR --set training.steps=6   # SIGTERM after the commit of step 3

| mean seconds of steps 2 and 3 | pair 1 | pair 2 | pair 3 |
| --- | --- | --- | --- |
| ead3f77 | 19.1 | 17.0 | 23.3 |
| 0.2.0 | 24.0 | 20.7 | 32.5 |
| Speed-up (target: no slower) | 1.26x | 1.22x | 1.40x |

On this machine, 0.2.0 takes about as long on `fenmark` as here, so it is largely compute-bound. The gain does not show that the links are used better.

### Digests

Step 2 is f3382ec7 in all six runs of ead3f77, and in `farpipe train configs/fenmark.toml --set training.steps=6` (stopped after step 2).
It is b7ba32d4 in all six runs of 0.2.0, which was not compared with its own `train`. Each build's runs agree at every step.
The two builds differ from step 1 on, each with its own defaults.

### Not measured

- `benchmarks/thread_scaling.py large --threads 24 --steps 2 --repeats 1`: one attempt on a second Zen 3 machine reached its 280 s timeout
  while the one-thread runs were in step 2, and gave no figure.
- Zen 5, and `fenmark-linkbound` against 0.1.0.

## What the fixes of release 0.3.1 cost

- `fenmark` under `launch` on 32 cores, for 6 steps with the start-up, had 9,427, 6,329 and 6,101 tokens/s. Release 0.3.0, in alternating runs,
  had 9,926, 7,022 and 5,373. The medians' ratio is 0.90. The host was contended except in the first pair, whose ratio is 0.95.
- A run ends later by the further copies, and by 15 s if a site is away. Mirrors may take a third of a saturated disk's writes.
- The disk checks of a start and of a fork, and the memory estimate, ask for more.
- `fork` returns once the workers have rejoined, within 20 s. `worker --fork-at` first waits 5 s, and for a worker of every stage.
  If a stage has only guests or new workers, it waits for most known workers, also in a moved directory; `farpipe fork` ends that wait.
- A start reads the log twice, and the part after a fork twice more. It retries an unreadable file for 10 s. Logging several steps at once takes two more `fsync` calls.
- A divergence is reported at least 5 s later. An exclusion costs up to one commit interval. A stage whose replicas share a machine gets one more.
- Each checkpoint is hashed once more as it is saved, and a worker keeps 32 bytes per step in memory. `launch` reads a finished run's final step.
- A restart on one machine waits up to 5 s for a `--join` address that is down. A slow guest stays while its stage needs it for redundancy.
- `prepare` reads chats twice. `generate` needs Python's `tokenizers` for a SentencePiece prompt with special tokens.
- A stage with two machines computes and receives validation twice, which `plan` does not count. A narrow subspace's boundary computes a third more.
- A replica may stay idle for two minutes after a crash loop.
