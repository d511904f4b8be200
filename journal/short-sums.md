# int8 products at the 1.3B shapes

## Problem

The 1.3B job runs on CPUs with only AVX2, and the int8 tile loop was 73% of a profile of two layers there. It was near its limit: each 32 products
take a VPMADDUBSW and a VPMADDWD on the two multipliers, so one cycle. No digest may change, so only exact integer arithmetic was open.

## Options

| option | multiplications per 4 words | verdict |
| --- | --- | --- |
| Widen every result | 8 | The old loop. It remains for small products, and for AVX-512 without VNNI |
| Add in 16 bits modulo 2^16, and recover the upper bits from shifts or averages | 4 | Not built: 12 to 16 instructions, where the old loop has 12 |
| Add 16 or more results, and detect overflows by a checksum | 4.25 | Not built: overflows of both signs can cancel, and one miss is a wrong digest |
| **Add 4 results where the norms prove that they fit** | **5** | Kept: 10 instructions |
| The same with 8 results | 4.5 | Not built: for normal values about 7% of the rows would fail the proof, and the registers do not suffice |

The left factor's bytes have 128 added, which makes the 16-bit sum wrap. An offset per column cancels that modulo 2^16, and leaves a signed sum of 8 products.
By the Cauchy-Schwarz inequality it fits if the norms of the two groups of 8 bytes multiply to at most 32767. After the Hadamard rotation the bytes are about normal,
with a deviation of 39 on the left and 30 on the right, so the product of the norms is typically 9,000.

Twelve accumulators in registers would need 68 loads per 120 arithmetic instructions. So the loop keeps 4 words of 16 columns in registers, runs through all 128 rows, and
accumulates in L1. It compares each row's norm with the largest of the 16 columns. A few unsafe rows are corrected afterwards, and more than 24 select the long sums for those words.

| unsafe rows of 128, in 10 steps of three `fenmark` layers | 0 | 1 to 4 | 5 to 24 | more |
| --- | --- | --- | --- | --- |
| Blocks of 512 features | 93% | 4% | 2% | 1% |
| Blocks of 128 tokens, in weight gradients | 21% | 30% | 33% | 16% |

A shorter block has a smaller maximum and so larger bytes, and gradients have heavy tails. Weight gradients therefore gain little.

## Results

All on Zen 5 with `FARPIPE_ISA=avx2`, at load averages above 50. The core's other hardware thread was probably busy, and then the four vector pipes limit the loop rather than
the two multipliers: the bound of the gain is 1.2 instead of 1.6. **Zen 3 and Intel were not measured.**

| change | effect |
| --- | --- |
| The loop in intrinsics, with a copy of each output strip | 1.10 to 1.16x forward, 1.01x for weight gradients, on normal values |
| The loop in assembly, without GCC's two moves per row; no copy; the output's prefetches spread | 1.16 to 1.23x; 1.04 to 1.15x |

| CPU time relative to the old loop, by `compare_tasks.py`, with equal digests | forward | input gradient | weight gradient | microbatch |
| --- | --- | --- | --- | --- |
| One layer of the 1.3B job, 3 steps | 0.85 | 0.86 | 0.97 | 0.89 |
| A middle stage of `fenmark`, 6 steps | 0.93 | 0.94 | 0.98 | 0.94 |

The loop is then 66% of that layer's profile. Scaling the sums into the output is 5%, mostly cache misses; long sums and corrections are 4%, and quantization 3%.

## Blocking

Time relative to the old blocking, as medians of 32 paired products of 128 rows.

| change | AVX-512 VNNI | AVX2 | kept |
| --- | --- | --- | --- |
| Weight gradient in groups of 512 columns, width 5632 | 0.90 | 1.00 | yes: its output of 2.9 MB passed through L2 four times |
| The same, width 2048 | 0.99 | 1.00 | |
| Groups of 256; of 64, width 2048 | 0.97; 1.02 | not comparable | no |
| Forward chunks of half the depth | 1.01 to 1.04 | 1.02 to 1.09 | no |
| Forward chunks of 1.5 (VNNI) or 2 times (AVX2) the depth | 0.98 to 1.02 | 0.97 to 1.00 | no: Zen 3 has half this core's L2 |

## Threads

Wall time was not measurable on the loaded machine. Instead each parallel loop's tasks were timed on one thread and list-scheduled on 8, for one layer with AVX-512. That ignores
memory bandwidth. The speedups were 6.5 for the forward task, 6.7 for the input gradient, 6.2 to 7.5 for the weight gradient, and 6.7 for the update, whose serial sections took 69 ms
of 3,600. A worker's concurrent tasks fill those gaps, so nothing was changed.
