# The passes between the int8 products

## Problem

A profile of release 0.2.0 gave the tile products 55% of a worker's tasks, and some forty passes the rest, of which quantization and conversion were 9%.
Microbatches an eighth as long made the passes only a little cheaper per token, so cache blocking promised 5%, and removing passes more. On AVX2 the products
reached 60 to 72% of their peak. The target was a microbatch at 1.2x on both Zen 5 and Zen 3, together with [attention](int8-attention-tiles.md).

## Result

| microbatch of `fenmark` | 0.2.0 | now | speed |
| --- | --- | --- | --- |
| Middle stage, Zen 3, three alternating runs | 399.8, 399.5, 405.4 ms | 297.8, 295.1, 296.1 ms | 1.35x |
| Middle stage, Zen 5, six paired runs on two machines | 109 to 145 ms | 0.919 to 0.926 of that | **1.08x, a miss** |
| Last stage, Zen 5, two paired runs | 208, 158 ms | 0.905, 0.886 of that | 1.12x |
| A 1.3B layer, Zen 4, one short paired run | 2.70 s | 0.95 of that | 1.05x |
| Middle stage in bf16, Zen 5, one paired run | 137 ms | 0.99 of that | 1.01x |

Paired runs use the method of [microbatch-roofline.md](microbatch-roofline.md#method), task by task, with 60 to 100 turns, and repeat within 0.4%. Pairing
whole groups of four microbatches could not resolve 1%. Whole runs on the one-core Zen 5 machines are no measure: ten alternations gave 0.70x to 1.23x, with a median of 1.06x.
All figures include the codec's smaller sample of rows for the projector, and the stochastic rounding that attention has gained.

## The limit

On those Zen 5 machines, a register-only loop of VPDPBUSD takes 0.17 to 0.20 ns, with the load on the other thread of the core. A loop with the tile's loads
took 1 to 5% longer, whether its operands filled L1 or a few lines, and with 12 x 2 vectors, a packed left factor or fewer address instructions too.
At 0.19 ns, a microbatch of 115 ms divides like this:

| part | measured, ms | multipliers' limit, ms |
| --- | --- | --- |
| Weight matrices and the gradient's projection, 25.8 GOP | 42 | 38 |
| Attention, 15.5 GOP, with its softmax and quantization | 40 | 23 |
| The codec's bf16 products | 4 | 4 |
| The codec's row operations, anchors and entropy coding | 10 | |
| Quantizing rows and columns | 5 | |
| Norms, SwiGLU, rotary, conversions and copies | 6 | |
| Rounding, hashing and adding the gradient | 3 | |
| Others, none above 0.3% | 5 | |

1.2x would need 104 ms, that is, 40% less in the last five rows. No pass there exceeds 1.7%, and most run near their speed in cache. **The wrong guess** was that
fusing them would pay as their share of the profile suggests. Fewer multiplications paid, and so did hiding memory; fusion alone gained nothing measurable.

## AVX2

Time for 16 products in a tile loop, in ns:

| instructions | Zen 4, quiet | Zen 4, loaded | Zen 5, quiet |
| --- | --- | --- | --- |
| VPMADDWD alone: the peak | 0.145 | 0.181 | 0.153 |
| VPMADDWD and VPADDD on widened bytes, as in 0.2.0 | 0.185 | 0.263 | 0.173 |
| The same with Winograd's inner product, which halves the multiplications | 0.158 | 0.276 | 0.165 |
| VPMADDUBSW, VPMADDWD and VPADDD | 0.145 | 0.204 | 0.153 |

The last has no more multiplier throughput, which is why [it was rejected before](int8-products.md#problem). But it has three instructions where widening has four, so the
additions no longer take the multipliers' pipes, and it needs no widening pass. It saturates if two signed bytes of a pair sum to more than 128.

| against saturation | cost | kept |
| --- | --- | --- |
| A sparse correction for the 2 to 5% of pairs that exceed it | No change of results, but about 7% of a product, and a speed that depends on the data (both computed) | no |
| 7 bits in one factor | Twice that factor's error | no |
| A scale that covers each pair's sum as well as each value | 1.3 times the right factor's error, so 1.2% instead of 1.06% per product (computed) | yes |

On a loaded Zen 4 with AVX2, in three runs, a product of 128 x 512 x 512 now reaches 77 to 95% of the VPMADDWD peak at its 5th-percentile time, and 73 to 80% at the median.
A weight gradient reaches 69 to 88%, and 66 to 73%. The share was not measured on a quiet Zen 3.

## Changes

Each is against the state before it, on Zen 5 unless stated.

| change | gain by itself | kept |
| --- | --- | --- |
| Pair-limited right factors with VPMADDUBSW | Zen 4 with AVX2: 16% of a microbatch, 36% of the weight gradient | yes |
| Copying each AVX2 strip of a panel to a contiguous buffer | none (0.996 without it) | no |
| A tile's rows are scaled and stored between its last products | 4 to 7% of a tile of 64 products in a loop; not resolved in a microbatch | yes |
| The same between the first products of the next block | 1% more in the loop, but the tile would outlive its assembly statement | no |
| Queries, keys and values share one quantized input, as do gate and up; the gain goes into the quantizer | 3 of 15 row quantizations and all passes for the gain, about 1% (computed) | yes |
| Quantizing a row while the next is rotated, and rotating four groups level by level | 11.3 to 8.5 us per 128 x 512; for attention's heads, 1.85 to 1.5% of the profile | yes |
| The head's input gradient in int8, with a dither | Most of the 15 to 18% of the last stage's forward task | yes |
| A subspace's gradients projected and expanded in int8 | About 1%, and 2% on AVX2 (computed) | yes |
| Weight gradients in chunks of 512 tokens, with the next left panels prefetched | 105 to 100 us per 128 x 512 x 512 | yes |
| The feed-forward layer panel by panel, without its fp32 intermediates | none alone (1.000, 0.999); it leaves room in L2 for prefetching | yes |
| The products prefetch what the next row kernels touch (`kernels/prefetch.h`) | 3.5% and 2.0% on two machines | yes |
| Blocks under 2 MiB carved from huge pages | 1.3%; it was within the noise in [bf16](kernel-memory.md) | yes |
| Highway 1.0's `Compress` replaced in the entropy coder: on AVX2 it copies a table of 1 KiB per call | Half of the encoder, 0.5% of the AVX2 profile | yes |
| Anchors added, and the gradient copied, while a layer has the block in cache | 0.1 and 0.3% | no |
| Prefetching in bf16 products too, conversions two vectors at a time, and padded strides | 0.1% together; 0.5% on the last stage | no |
| Prefetching attention's strided output rows | 0.3 and 0.6% slower | no |

The prefetch queue [had failed in bf16](microbatch-roofline.md#changes), where a weight matrix and its output fill L2. It was not tried without the panels, so their share of its gain is unknown.

Not built: adding a gradient to the sum inside its product's task (at most 1%, and an error would have to undo it), and skipping the masked parts of diagonal
squares (0.7%). The update was left alone: 68% of it is products near the peak, and Gram-Schmidt (6%), packing (4%), hashing (3%) and mirroring (3%) together are under 1% of a step.

## The head's dither

Rounding to nearest flushes a row's small probabilities to zero, so this product had stayed in bf16. A fixed offset per row and column keeps their mean over a block's rows.
In `InputGradientKeepsTheSmallProbabilities`, the error is 0.39 to nearest and 0.031 with the dither.

Validation loss with AdamW at 0.003, hidden size 256, two layers, 16 microbatches of 1,024 tokens, uncompressed, seeds 1 and 2. The int8 runs have the pair limit and the shared inputs.

| run | step 50 | step 200 |
| --- | --- | --- |
| bf16 | 5.2414, 5.2927 | 4.1212, 4.1533 |
| int8, with this product in bf16 | 5.2374, 5.2951 | 4.1225, 4.1501 |
| int8, dithered | 5.2415, 5.2943 | 4.1281, 4.1526 |
| int8, to nearest | 5.2296, 5.2729 | 4.1294, 4.1448 |

The dither follows bf16 more closely at step 50, but these runs are too small to show the harm that rounding to nearest did [before](int8-products.md#bias-matters-noise-does-not).
The gradient's projection has no loss run of its own.

## 24 threads

`benchmarks/thread_scaling.py large --threads 24 --steps 2` on a 32-core Zen 3 virtual machine. The stage has one layer of the 1.3B model and a vocabulary of 4,096, because 24 copies of
three layers do not fit in 128 GiB. With 16 microbatches, the update is a quarter of the step.

| step on 24 threads, s | step of a one-thread run, s | share of their total speed |
| --- | --- | --- |
| 6.29 | 117.6 | 78% |
| 5.36 | 114.1 | 89% |
| 5.65 | 110.5 | 82% |

The target was 80%. On average 23.0 threads are busy. The rest is two serial sections of about 0.1 s, in which one thread hashes the sum and the state, copies the sum and takes page faults.
The first job of a step packs the weights under a mutex, and the other jobs used to sleep on it; they now run its tasks. That was not measured alone, and neither was release 0.2.0.

The script had timed commits, which a large stage makes only every few steps, so it now times updates.
