# How far a microbatch is from the multipliers' limit

## Problem

On a middle stage of `fenmark`, a microbatch took up to 178 ms with 24 workers on one machine, although a block alone takes 110 to 119 ms.
The guess was that shared caches, memory traffic and page faults cost the difference. The loss studies fix every bit of the results, so
no product may change its precision or its order.

## The limit

| part | GFLOP |
| --- | --- |
| Seven weight matrices, three passes | 25.0 |
| Attention: seven products over 528 of 1,024 squares of 64 | 15.5 |
| Four fp32 products with the projector, counted twice for their half rate | 3.2 |
| The projector's two terms, the gradient's rotation, anchors | 1.3 |

With 24 copies of one stage's tasks running, a register-only loop of VDPBF16PS between the tasks reached 412 GFLOP/s, against about 500 on a
quiet host. At that rate the limit is 109 ms. The tasks took 143 ms (forward 47, input gradient 72, weight gradient 24), and up to 199 ms in the
copy whose loop fell to 270 to 370 GFLOP/s. So the guess was mostly wrong: the loss under load is clock rate and shared physical cores. Timed call by call, the
large products ran at 95 to 98% of that loop, and attention's products of depth 64 at 84 to 89%. The other 16% of the time was spread over forty functions,
none above 2.5%.

## Method

One binary varied by 1.6x between runs, and two binaries running at once on one core hid each other's gains. What worked: one process per variant, all
pinned to one core, each blocked on a pipe; a driver lets them run the same task in turns, in random order, and takes the median of the paired ratios of
CPU time. The tasks replay recorded messages of step 13, eight microbatches at a time, and print a digest. Two copies of one binary agree within 0.2 to 0.7%, so
smaller entries below are not established.

## Changes

| change | three tasks | kept |
| --- | --- | --- |
| Attention: backward blocks of 256 by 256 instead of 64 by 64; heads converted block by block; scores stored only after the first one out of range | -1.5% | yes |
| The same with blocks of 128 by 128, 256 by 128, 512 by 256 | +0.2 to +0.9% against 256 by 256 | no |
| Codec, measured together: projector packed once per version; each block of the input projected, summed and packed in one visit; four rANS streams in turns; contexts computed once per row level; one running mean per token; anchor gradient summed token by token | -2.1% | yes |
| rANS lookups by scalar loads instead of a gather | +0.6% | no |
| Queries, keys and values stored head after head; rowsum(dO * O) computed while both are in cache | -0.5% | yes |
| The softmax of one score tile runs between the multiplications of the next | -1.2% | yes |
| XXH3 for AVX2 instead of SSE2 | not resolved; update -1.4% | yes |
| A queue of regions that the product's tiles prefetch for the next row kernel | +0.6% | no |
| Non-temporal stores for the weight gradient's factors | packing rose from 2.7 to 4.8 ms | no |
| Non-temporal prefetch of the weights | +0.3% | no |
| Packing row by row instead of panel by panel | none | no |
| Blocks under 2 MiB on huge pages; also at staggered addresses | -0.4%; -0.7% | no |
| Chunks of 342 or 1,024 words; weight-gradient tasks of 64 rows | none | no |

Together, in three paired runs: -5.4%, -5.9% and -5.4% (forward -4.4 to -4.9%, input gradient -7.3 to -8.4%, weight gradient -1%). One run of a 1.3B layer gave -1.8%.
Before the change of hash, AVX-512 without BF16 gave -2.3% and AVX2 -0.5%. A model of hidden size 16 took 6 to 11% more user time in two runs; its profile is flat.

The prefetch queue was the main wrong guess. Packing 2 MiB takes 37 microseconds in cache and 110 to 190 from or to memory, so hiding those misses behind
the products looked like 4%. The row kernels got no faster, probably because a weight matrix and its output already fill L2. Writing all factors to one
cached buffer, which gives wrong results but bounds what any hiding of their stores can gain, gave -0.6%.

Not built: skipping the masked parts of diagonal squares (about 0.4%, and in the backward pass it can change the sign of a zero), and rounding to bf16 inside the
tile (about 0.35%).

## The codec's share

The target was 10% of a worker's CPU time for codec, hashing, saving and TLS. It is missed: [the profile](measurements-0.3.0.md#error-and-cpu-time-of-the-quantizers) gives 13.7%.
The codec's products are 7.5% and run at the peak, and hashing, TLS and saving take 0.7%. That would leave 1.8% for everything else in the codec, which takes 5.5%. Of that, rANS
is 1.4%, row prediction about 1%, and no other function over 0.3%. Products in bf16 would save about 2.8 points, but change the bits.

## The update

It takes 74 to 96 ms in a real run, 1.4% of a step. Two thirds of that are Newton-Schulz products near the peak; Gram-Schmidt and its check are 8%, packing 4%,
hashing 3% and mirroring 3%. Paired ratios after all changes were 0.97, 0.98 and 1.01, so it is practically unchanged. Subtracting one component in the pass that
computes the next made loading a codec version 9% faster (0.3 ms), and mirroring 16 rows at a time was slower; neither was kept. Everything that is not a product is
worth 0.5% of a step.

## Stored microbatches

They did not shrink. After the input gradient, a microbatch holds little but the bf16 factors of its seven weight gradients. The only smaller form is the gradient
itself, and computing that is the work that storing defers.
