# The codec's CPU time

## Problem

In a profile of `fenmark` (int8, Zen 4), the boundaries' products took 10% of the time and their row operations and entropy coding about 4.5%.
No row operation had more than 0.7%.

## Options

| change | result |
| --- | --- |
| **The projector's two terms from one row in eight** | They were two of the six large products, plus the packing of both factors. A step of 16,384 tokens already trains the projector well, and a fixed projector is nearly as good (`codec-recipe.md`), so the default keeps at least that many rows. The sample rotates with the microbatch and is unbiased. It also keeps an eighth of the factors in memory. Changes digests, hence `projector_row_interval` |
| **Subtract, round and reconstruct in one pass; a flat hash table for the row links** | Same digests |
| **`pext` instead of Highway's `Compress` on AVX2** | Same digests. Highway 1.0 copies a 1 KiB table per call, which was 55% of the entropy encoder there |
| Scalar loads instead of the entropy coder's gathers | Not built: a group of 16 values takes about 40 cycles, so at most 0.2% of a step |
| Summing the anchors' gradient without a copy of the output gradient | Not built: 0.4%, and it changes the order of the sums |

## Result

`codec_benchmark 512 transform` at 8x, ms per microbatch in bf16, alternating three times on each of two Zen 5 machines:

| | before | after |
| --- | --- | --- |
| Encoding and decoding in both directions | 10.5, 16.0, 11.8; 10.9, 11.1, 10.9 | 10.7, 10.2, 10.9; 10.6, 10.5, 10.5 |
| The projector's terms | 2.1, 3.0, 2.4; 2.1, 2.1, 2.2 | 0.3, 0.3, 0.4; 0.4, 0.3, 0.3 |

So the sample saves 1.8 ms of 13, and everything else at most 0.5 ms. Three whole steps of `fenmark` took 189, 201 and 207 s of CPU time with every row and 192, 172 and
198 s with the sample, which is too noisy to confirm the expected 3%. With the sample and in int8, `fenmark` is at +1.3% at 8x and +1.8% at 32x on two boundaries;
release 0.2.0 had +1.2% and +1.8% on another build of the corpus.
