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
