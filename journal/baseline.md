# The baseline

The tag `baseline` is commit efa8901876fc87469309105194972a502f715f4a, the first that trains `fenmark` on a cluster with the digests of
`farpipe train`. Later work is measured against it. It already has the fixed-order kernels, dynamic routing and audits. Its codec is
a projection with a 6-bit scalar quantizer at ratio 8.

Each worker ran on its own one-core Zen 5 virtual machine, by the method of [speed-trade-offs.md](speed-trade-offs.md). Goodput excludes
the first step.

| benchmark | ratio | steps | tokens/s | median step, s | step limit, s | limit / median |
| --- | --- | --- | --- | --- | --- | --- |
| `fenmark` | 8 | 8 | 12,000 | 10.90 | 8.42 | 77% |
| `fenmark`, repeated | 8 | 8 | 12,240 | 10.60 | 7.76 | 73% |
| `fenmark` | 1 | 6 | 9,780 | 13.60 | 9.62 | 71% |
| `fenmark-spread` | 8 | 5 | 10,780 | 12.31 | 8.67 | 70% |
| `fenmark-spread` | 1 | 4 | 7,820 | 17.71 | 11.67 | 66% |
| `fenmark-linkbound` | 8 | 5 | 7,200 | 18.01 | 11.19 | 62% |
| `fenmark-linkbound` | 1 | 3 | 1,182 | 110.5 | 94.4 | 85% |

The last row comes from `farpipe launch` on one loaded 32-core Zen 5 machine, and includes the first step. It is limited by the links, so
the load hardly matters.

The first run on separate machines, `fenmark` for 12 steps on other hosts, gave 12,400 tokens/s at 10.4 s per step, and ended with the
digest of `farpipe train` (04f6a992).
