# Products of 7 bits

## Problem

In profiles of `fenmark` on one-core machines, the int8 products of the layers were about 36% of the compute thread on Zen 5, and over half on Zen 3. No other function had more than 8%.
The products [ran at the multipliers' limit](folded-bases.md), and fewer of them [cost variance](folded-bases.md#sampling-tokens-measured-and-not-built). But a product's error is only 1.2%,
where the [sampled attention](sampled-attention.md) has 6 to 12%. So precision could be traded for instructions.

## Design

With `training.product_bits = 7`, both factors are scaled to 63 instead of 127. All kernels compute the same exact integer sums, so the digests are equal on every CPU.

**Zen 4 and Zen 5** have four vector pipes, and only two multiply. Winograd's inner product, `a0 b0 + a1 b1 = (a0 + b1)(a1 + b0) - a0 a1 - b0 b1`, replaces two VPDPBUSD by one and two VPADDB.
Its sums need one more bit than the factors. Mixing it with plain products fills all four pipes, for a limit of 1.5x. The time of 64 multiply-adds in ns, in a tile loop of depth 128 words:

| tile: rows x vectors | with the identity | Zen 5: mean of five machines' medians | the quietest of them | Emerald Rapids |
| --- | --- | --- | --- | --- |
| 6 x 4 | Nothing | 0.181 | 0.166 | 0.172 |
| 4 x 4; 5 x 4 | Everything | 0.165; 0.157 | 0.130; 0.127 | 0.255 |
| 5 x 4 | 3 of 4 vectors; 2 of 4 | 0.150; 0.148 | 0.119; 0.125 | 0.234; 0.213 |
| 7 x 3 | 2 of 3 vectors | 0.148 | 0.118 | 0.227 |
| 5 x 4 | Every other pair of words | 0.149 | 0.124 | 0.213 |
| **5 x 4** | **3 of 5 rows** | **0.145** | **0.116** | 0.221 |
| 5 x 4, without a copy of the left factor: the loop flips its sign bits | 2 of 4 vectors | 0.155 | 0.126 | 0.241 |

Intel has two vector pipes, so it keeps the plain kernel (`kernels/tuning.h`). The row terms are computed with the copy, and the column terms when a right factor is packed: a pass before each product would cost 9% (computed).

**AVX2** adds the results of VPMADDUBSW in 16 bits. At 8 bits, [only four words fit](short-sums.md), after a test of their norms that often fails in weight gradients. At 7 bits, the right factor's scale also bounds the
sum of the magnitudes of each half of a group by 520, and 63 x 520 fits. A whole group then needs no test, no correction and no copy of the left factor, and 2.1 instead of 2.5 vector operations per word.

| bound for the short sums | verdict |
| --- | --- |
| Euclidean norms of both factors, for 32 words | Not built: the row quantizer would need eight horizontal sums per row |
| **Sums of magnitudes of the right factor, for 16 words** | Built. It raises that factor's error by a quarter to a third (computed), to 2.1 to 2.4% per product |
| Winograd's inner product | VPMADDUBSW would saturate, and the operation count would not fall |

## Which products

The validation loss of three trained models, evaluated with 7 bits in some forward products. None is trained as far as `fenmark`.

| model | 8 bits | q, k and v | all seven matrices of the layers | the head |
| --- | --- | --- | --- | --- |
| Width 128, 400 steps | 2.92071 | -0.009% | +0.020% | +0.022% |
| Width 256, 178 steps | 3.48217 | +0.025% | +0.025% | +0.017% |
| Width 512, 200 steps of 3 microbatches | 4.29071 | +0.003% | +0.003% | +0.007% |

A softmax amplifies errors with its scores, which grow in longer runs, so the forward products of q, k, v and the head keep 8 bits. So do attention, the boundaries' bases, the head's dithered gradient and Newton-Schulz.
Against fp64, one layer of width 132 with a head has gradient errors of 1.5 to 7.4% in 8 bits, and 2.3 to 6.9% in 7 bits.

## Result

A middle stage's microbatch against 8 bits, by `compare_tasks.py`. In the rows marked *, the forward products of q, k and v had 7 bits too.

| CPU | forward | input gradient | weight gradient | microbatch |
| --- | --- | --- | --- | --- |
| Zen 5, four one-core machines * | 0.94 to 0.98 | 0.93 to 0.98 | 0.92 to 1.04 | 0.93, 0.94, 0.96, 0.99 |
| The same, in a second run with the final kernel | 0.95 to 0.99 | 0.92 to 0.98 | 0.90 to 1.02 | **0.94, 0.96, 0.99, 0.99** |
| Zen 5, three machines of 8 busy cores * | 0.97 to 1.06 | 0.97 to 1.05 | 0.96 to 1.14 | 0.97, 1.00, **1.07** |
| Emerald Rapids with `FARPIPE_ISA=avx2`, two runs | 0.95, 0.96 | 0.91, 0.91 | 0.75, 0.75 | **0.89**, 0.90 |
| The same, one 1.3B layer; four microbatches, in which equal code differed by up to 9% | 0.80 | 0.86 | 0.84 | 0.83 |
| Emerald Rapids with AVX-512: `fenmark`; one 1.3B layer | 0.99; 1.02 | 0.99; 1.01 | 0.99; 1.01 | 0.99; 1.01 |

**The wrong guess** was 7 to 10% on Zen 5, from the tile loop. It gains 3 to 4% on average. The identity takes 30% more instructions, and a tile of five rows reads the right factor 1.7 times as fast. Both probably hurt when the core's other
thread is busy, which no counter on these virtual machines could confirm. Zen 3 and Zen 4 were not measured.

| change to Zen 5's weight gradient | its time against the plain kernel, on the second run's machines | kept |
| --- | --- | --- |
| The copy has the layout of the transposed panel | 0.90, 1.03, 1.04, 1.06 | no |
| The copy has bands of 15 rows, which do not conflict in L1 | 0.90, 1.02, 1.02, 1.01 | yes |
| That, in passes of one block; of two blocks, whose panel stays in L1 | 0.94, 0.99, 1.03, 1.04; 0.89, 0.96, 1.01, 1.02 | no: within the noise |
| Those passes into a contiguous copy of the output | 13% slower on Intel; not run on Zen 5 | no |

## Loss at full size

`configs/fenmark.toml` with synchronous steps, seed 1. The validation loss at steps 100, 200, 300 and 400 is 3.4265, 2.3323, 1.9625 and 1.8432 with 7 bits, against
3.4205, 2.3253, 1.9603 and 1.8422 with 8 bits: +0.05% at the end.

## The default

7 where the backward pass is sampled by default, since sampling adds far more variance, and `"exact"` is the reference of the loss studies. Runs from trained weights keep 8, because no checkpoint with outliers was tried.
As for sampling, wider models count as measured: a product's relative error does not depend on the width.

## Changes that keep the bits

On Emerald Rapids, for a middle stage of `fenmark`.

| change | gain by itself |
| --- | --- |
| On Intel, bf16 factors are expanded to fp32 and multiplied with FMA, as on AVX2. VDPBF16PS reached 41 G multiply-adds per second there, and FMA about 90 | 1 to 2% of a microbatch, about 5% of the first forward task and of the update |
| A transposed right factor is rotated by rows, and its words are transposed instead of its values; `TransposeWords` loads 16 lines before it stores | On Zen 5, 3 to 5% of the first forward task and 1% of the update |
| Gram-Schmidt subtracts one component while it computes the next, for four vectors in turns | With the next row, 2.5% of the update, and 2% on AVX2 |
| XXH3 prefetches 2 KiB ahead instead of 384 bytes | From memory, 11.7 instead of 9.3 GB/s; from L3, 27.8 instead of 25.6 |

Together, the first forward task takes 0.91 of its time and the update 0.92. In a 1.3B layer they took 0.90 and 0.92 to 1.02.

Not built, each estimated at 0.3 to 0.6% of the compute thread from the Zen 5 profile: 32-bit gradient sums, prefetching the entropy decoder's table, and storing only the upper tiles of Newton-Schulz's symmetric matrices.
