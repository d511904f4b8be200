# Products in int8

## Problem

`fenmark` is compute-bound, and its bf16 products ran at 95% of the core's peak. In register-only loops on Zen 5, VPDPBUSD takes 0.162 ns for 64
products and VDPBF16PS 0.176 ns for 32. On 256-bit vectors, VPMADDWD with its addition takes 0.183 ns for 16, against 0.161 ns for 8 with FMA.
VPMADDUBSW saturates on 8 by 8 bits, and with the VPMADDWD that widens its sums it takes 0.327 ns for 32, so it gains 12% at best and was not used.

The limit of a middle stage's microbatch at 900 GOP/s is 28 ms for the matrices and 17 ms for attention's seven products.

## The format

An emulation with plain absolute-maximum scales had cost 0.6% of loss at half width, and published work finds outliers in larger models. Options:

| option | cost | kept |
| --- | --- | --- |
| Scales per 32 to 128 features | 2 more multiplier slots per block: 6 to 25% of a product (computed) | per 512 features, and per 128 tokens |
| A 16-bit fallback per block | a second kernel, and a speed that depends on the data | no |
| A Hadamard rotation of 64 with bent signs | quantizing 128 x 512 takes 8.9 us by rows and 6.4 us by columns, against 78 us for its product | yes |
| Balancing channels by the square root of the weights' norms | nothing in the kernel; q, k and v can no longer share one quantized input (0.4 ms, computed) | yes |

Balancing, on a trained half-width model with four channels per tensor scaled by 64 and the function unchanged (validation loss; bf16 2.0837):

| outliers in | rotation only | with balancing |
| --- | --- | --- |
| none | 2.0839 | 2.0836 |
| gains | 2.0893 | 2.0841 |
| gains, up_proj, keys and values | 2.0912 | 2.0852 |

150 AdamW steps from the last of these ended at 2.1075 in int8 and 2.1057 in bf16. No real pretrained checkpoint was available. Nothing balances queries against keys.

In attention, a scale per block of tokens would make a query's bits depend on later tokens. So each token has its own scale, which is multiplied into the
weights or the score gradients before those are quantized. rowsum(dO * O) uses the quantized dO.

## Bias matters, noise does not

Each product has an error of about 1%, far below a batch's noise, yet the first version lost 0.4% with Muon and 1.7% with AdamW. Runs at half width,
uncompressed, AdamW at 0.003, seed 1:

| in bf16 | step 50 | step 400 |
| --- | --- | --- |
| everything | 4.492 | 2.9320 |
| nothing | 4.555 | 2.9811 |
| forward products; input gradients; weight gradients; attention (each alone) | 4.565; 4.570; 4.558; 4.554 | |
| the head's input gradient | 4.508 | 2.9805 |
| that, and attention | | 2.9235 |

- **The head.** A row of logit gradients has one value near -1, and the probabilities in its block round to zero, rotation or not. That product stays in
  bf16. Wrong guess: that this explained the final gap too. With AdamW it explains the first 50 steps only; it was most of the gap of the 12-layer model below.
- **Attention** explains the rest. Second wrong guess: that its small weights and score gradients round to zero in the same way. A fixed dither gave
  2.9845, so it was removed. With the dither, seeds 2 and 3 gave 2.9554 and 2.9542 (bf16: 2.9348 and 2.9399), and Muon 2.1339 against 2.1348 without. (Its first version diverged, because a
  dithered weight below zero wrapped to 255.) The cause is open. Not tried: subtracting the keys' mean, scores in bf16, and normalizing the output by the
  sum of the rounded weights. Until then AdamW defaults to bf16.

## Loss

Muon. The `fenmark` baselines are those of `benchmarks/loss_results.jsonl` (rate 0.04); repeating its half-width baseline gave the same 2.1287. The runs at 8x
had the projector's products in bf16, but not yet the weighted axes. "First version" lacks balancing, and has the head's input gradient in int8.

| run | bf16, uncompressed | int8 |
| --- | --- | --- |
| `fenmark`, first version | 1.6554 | 1.6561 |
| `fenmark`, 8x, seeds 1 to 3 | 1.6554, 1.6512, 1.6609 | 1.6731, 1.6704, 1.6710 (bf16 at 8x: 1.6750, 1.6701, 1.6699) |
| Half width, 1,500 steps | 1.7137 | 1.7206; first version 1.7197 |
| Hidden size 768, 12 layers | 2.2786 (2.5985 at step 300) | 2.2839 (2.6102; first version 2.6590) |
| Half width | 2.1287 | 2.1348; first version 2.1375 |
| Half width, 1,500 steps, 8x | 1.7137 | 1.7655, which misses 3% by 0.02; there was no bf16 run at 8x to divide the gap |

## Speed

| change | gain by itself | kept |
| --- | --- | --- |
| The tile in intrinsics | GCC 12 spilled 17 of 24 sums whatever their type or the flags; a block took 170 to 196 ms, no better than bf16 | no |
| The tile in assembly | 91 to 110 ms; 95% of the peak at 128 x 512 x 512, 82% in a weight gradient, 86% at 128 x 2048 x 5632 | yes |
| Attention in int8, from the same microkernel and passes over squares in L1 | a head: forward 1.56 to 1.25 ms, backward 3.65 to 2.86 ms | yes |
| Storing each sum right after its scaling | 0 to 4% of a product | yes |
| Prefetching a tile's output | 1 to 3% of large products, near the noise | yes |
| Prefetching the rows that are quantized next | that function's share of a block fell from 7.8 to 5.7% on a loaded machine | yes |
| Prefetching dK and dV, the next head's rows, or the norm's input | not resolved | no |
| 2 or 8 squares per product instead of 4 | not resolved | no |
| Chunks of 128 or 256 words instead of 512 | 128 x 2048 x 5632 fell to 52% and 65% of the peak | no |
| Updating all tensors at once, on nested pools | not measured alone | yes |

Attention reaches only half of the int8 peak. A block of depth 64 runs at 76%, because about 60 cycles of scaling and stores follow each 192 of products, and the
passes over the scores take 30% of its time. Two half tiles that take turns should hide most of the first; that was not built. Queries, keys and values are still stored in
bf16 and quantized in both passes, about 2% of a microbatch. On AVX2, products reach 60 to 72% of the VPMADDWD peak, and widening the operands takes 8% of a block.
The entropy coder (2%), gradient rounding and the addition to the sum (1 to 3%) were left as they were.

`microbatch_benchmark` and `kernel_benchmark` against b6c7bb7, alternately, three times. The Zen 3 build still had the dither.

| machine | part | before | int8 |
| --- | --- | --- | --- |
| Zen 3 (AVX2), two processes | microbatch, ms | 585, 590, 734, 732, 626, 780 | 427, 430, 430, 570, 418, 420 |
| Zen 3 | 1.3B block, s | 9.15, 10.91, 9.69 | 5.90, 6.30, 6.11 |
| Zen 5, loaded; before is today's bf16 path | microbatch, ms | 200, 204, 196 | 165, 157, 141 |
| Zen 5, loaded; the same | 1.3B block, s | 2.57, 3.04, 2.95 | 2.08, 1.69, 2.02 |

The targets were 1.45x for a microbatch on Zen 5, 1.5x on AVX2, and 1.65x for the block. The best runs give 1.38x, 1.40x, and 1.52x to 1.55x. Scaling to 24 threads was not measured.
