# The tiles of int8 attention

## Problem

Attention was about 40% of a microbatch. It called the matrices' microkernel on blocks of depth 64, made separate passes over the scores, and on AVX2 widened both factors for every call.

## The roofline

A head of 2,048 tokens and 64 features has 135,168 vectors of 16 scores. Zen 5 multiplies on two pipes, at 0.155 ns per VPDPBUSD, with random operands and their loads too.
Additions, maxima, conversions, VREDUCEPS and VSCALEFPS between them are free; floating-point multiplications are not.

| per vector | VPDPBUSD | other multiplications | limit for a head |
| --- | --- | --- | --- |
| Forward | 32 | 6 | 0.80 ms |
| Backward | 80 | 13 | 1.95 ms |

The matrices' figure, half of the int8 peak, counts neither the scores that the backward pass repeats nor those multiplications.

## Changes

One thread on a shared Zen 5 host. Gains are from the best of 200 or more alternating runs, unless stated.

| change | gain by itself | kept |
| --- | --- | --- |
| Own tiles of 4 x 64, with the softmax applied in registers, an exponential in 4 instructions, and [one-instruction dithering](int8-attention.md#the-dither) | Forward 8%, backward 3%, in spite of four stochastic roundings | yes |
| The same on AVX2, with VPMADDUBSW and no widening | Forward 1.23x, backward 1.18x | yes |
| Rounding the previous square between the products of the next | None, or 2% slower. It needs all of W in L1 | no |
| Finishing each row between the last products of the later rows | Forward 7% | yes |
| One function for W and one for T | Backward 3%. GCC spilled the sums of the joint one | yes |
| The exponential between the products for T; its steps level by level; GCC's scheduler | None; none; 10% slower | no |
| A rolled loop over the depth | None, or 40% slower where GCC then spilled | no |
| Prefetching the next blocks | None | no |
| Rotating four rows at a time | Not resolved with warm caches | yes |
| Choosing the per-key scales earlier; the dither from permutes instead of unaligned loads; 3 or 8 squares per product | Each within 1% (paired medians) | no |
| A separate function for the later groups of a larger head | Backward 5% slower at 128 features (paired medians) | no |
| Prefetching the next tile of the output | None | no |

Wrong guesses: that the separate passes were the main cost, and that interleaving would hide them. Removing one phase at a time from the first version gave, in ms:

| | preparation | scores | roundings | products over tokens |
| --- | --- | --- | --- | --- |
| Forward | 0.11 | 0.48 (limit 0.38) | 0.15 (0.06) | 0.42 (0.36) |
| Backward | 0.19 | 1.01 (0.80) | 0.30 (0.06) | 1.24 (1.07) |

The excess is spread over all phases, so each further change is worth about 1% of a microbatch.

## Result

Medians of the ratios of alternating runs against release 0.2.0, on Zen 5. AVX2 is `FARPIPE_ISA=avx2` on the same host, before the last change; no Zen 3 was measured.

| a head of 2,048 tokens | forward | backward |
| --- | --- | --- |
| 64 features | 1.18x | 1.11x |
| 128 features, two series | 1.06x, 1.11x | 1.01x, 1.07x |
| 64 features, AVX2 | 1.33x | 1.25x |

The best times are 1.05 and 2.7 ms, 73% of the limit. With the other kernels' changes and the codec's error diffusion, a middle stage's microbatch was 1.10x in each of three paired
series, and 1.29x with AVX2. The target of 1.2x on Zen 5 is missed: attention alone would have to reach about 90% of its limit.

## Later changes that keep the bits

Paired medians of two processes that take turns on one loaded core, over 16 trained heads of 2,048 tokens. AVX2 is again emulated on Zen 5.

| change | gain by itself | kept |
| --- | --- | --- |
| AVX2: adding runs of weights times values in 16 bits | Forward 2 to 5%, and 7% at 128 features. Sampled backward 0 to 3% | yes |
| Listing those rows with a table instead of a loop over bits | Forward 1% (included above) | yes |
| AVX2: skipping the masked strips of diagonal squares | Forward 0.6%. With the next row, sampled backward 3% | yes |
| AVX2: the exponentials between the products | Sampled backward 1 to 2%. Forward 0 to 5% slower | backward only |
| Hiding the rows' addresses from GCC, which spilled them to vector registers; unrolled prefetches | Forward 0.8%, sampled backward 2%. On AVX2 under 1% | yes |
| Rotary embedding with the rows in the inner loop | 14 to 12 us per head at best, within the noise on AVX2 | yes |

VPMADDUBSW and VPMADDWD share the two multipliers, and the second only widens. A 16-bit sum cannot overflow while its weights add up to at most 255. Runs of 2, 4, 8 and 16 words allow that
for 90, 69, 49 and 31% of the pairs of a query and a square in SmolLM2, but for only 75, 45, 25 and 15% of the tiles of four queries. So the rows are sorted by their longest run.
Wrong guess: 28% of that product, from the multipliers' count. It gained 14 to 23%, by the forward pass's best times; a run of two words saves no instruction, and this host's cores are shared.
The products over features cannot do the same: by Cauchy-Schwarz, only runs of two words are nearly safe, and cancelling the bytes' offset then costs what they save (computed).

The quantization of a head takes 21 us, whether its rows are in L2 or in memory, so prefetching across heads would gain nothing.

## Not built

- **Storing queries, keys and values in int8.** Repeating their quantization in the backward pass takes 0.8% of a microbatch (profile). The change to bf16 and the decoding of single tokens need the
  bf16 rows, and the gradients reuse their memory, so the int8 rows would be stored in addition. Fusing the quantization with rotary would save only one read of the bf16 rows. [A later trial](sampled-attention.md#speed) confirmed this.
- **Storing the forward pass's weights** would save one product of seven, but takes 17 MB per layer and microbatch, quadratic in the length.
- **Skipping the masked half of diagonal squares:** 1% of attention (computed), because only the products over features can skip it.
