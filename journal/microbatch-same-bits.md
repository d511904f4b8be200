# A faster microbatch with the same bits

## Problem

After [the last round](microbatch-passes.md), a microbatch of `fenmark` was 1.08x release 0.2.0 on Zen 5, against a target of 1.2x. The loss studies fix
every bit, so only the order of independent work, the instructions and the memory traffic could change.

## Result

Time against release 0.2.0, on one-core Zen 5 machines, in steps of four microbatches. Before and now have equal digests.

| microbatch of `fenmark` | 0.2.0, ms | before | now | speed |
| --- | --- | --- | --- | --- |
| Middle stage, machine 1, three runs | 121, 136, 118 | 0.906, 0.907, 0.897 | 0.863, 0.861, 0.864 | **1.16x, a miss** |
| Machine 2 | 160, 164, 174 | 0.902, 0.890, 0.897 | 0.839, 0.831, 0.839 | 1.19x |
| Machine 3 | 140, 121, 122 | 0.873, 0.885, 0.893 | 0.804, 0.831, 0.819 | 1.22x |
| Machine 4 | 169, 182, 174 | 0.892, 0.891, 0.885 | 0.820, 0.834, 0.825 | 1.21x |
| First stage, one run | 143 | 0.879 | 0.815 | 1.23x |
| Last stage, one run | 291 | 0.883 | 0.790 | 1.27x |
| Middle stage with `FARPIPE_ISA=avx2`, one run | 420 | 0.781 | 0.761 | 1.31x |
| In bf16, one run | 210 | 0.968 | 0.946 | 1.06x |
| With AdamW and its defaults in each release, one run | 248 | 1.028 | 1.005 | 1.00x |

The median of the twelve runs is 1.20x, and the update takes 0.90 to 0.95 of its time in 0.2.0. This benchmark gives the earlier code 1.12x instead of 1.08x, so the
changes themselves gain 7%. Its short steps make page faults more frequent than in `fenmark`. A 1.3B layer with the head took 0.94 of its time before, in one run. No Zen 3 was available.

## Method

`benchmarks/compare_tasks.py` runs several builds of `microbatch_benchmark` on one core, task by task in random order, and compares their results' digests.
Two copies of one build agree within 0.5%, so smaller gains below come from the functions' times in a profile of the same turns.

The one-core Zen 5 machines have two states. On a quiet host, a microbatch took 93 to 112 ms. On a busy one it took up to 215 ms: the products slowed by a third, and
the passes that wait for memory by a factor of 2 to 3. Their L3 then holds nothing for long, so a prefetch helps only if its line is still in L2 when it is used.

## The limit

Before these changes, at 0.176 ns per multiplying instruction, which a loop with the tile's loads reached between the tasks:

| part of a middle stage's microbatch | measured, ms | multipliers' limit, ms |
| --- | --- | --- |
| int8 products of the layer and the codec | 44.2 | 37 |
| Attention's tiles and roundings | 35.6 | 25 |
| bf16 products of the codec and the anchors | 4.3 | 4.0 |
| Attention's quantization, packing and rotations | 5.1 | |
| Quantizing rows and columns | 5.3 | |
| Norms, SwiGLU, conversions and copies | 4.3 | |
| The codec's row operations, anchors and entropy coding | 7.9 | |
| Rounding, hashing and adding the gradient | 2.4 | |

The profiler's interrupts are in the first column. The products reach 1.03 to 1.07 times the loop's time with warm caches, and 1.17 to 1.23 for a weight gradient, whose blocks
have a depth of only 32 words. 1.35x would need 91 ms, that is, all passes at a quarter of their time.

| once per step | measured, ms | limit |
| --- | --- | --- |
| Update | 114 | 61 for Newton-Schulz's bf16 products, which take 71 |
| Of it: Gram-Schmidt and its check; fp32 products; packing and mirroring; hashing | 7.5; 5.6; 6.8; 3.9 | |
| Packing the weights, in the first forward pass | 4 | |
| Encoding a sum; merging two | 3; 4 | Reading 21 MB of 64-bit sums from memory is half of the first |

Together these are 1.5% of a step of 8 s, and all that is not a product is 0.6%. So the update got only the faster transposition.

## Page faults

The first profile had 13 ms per microbatch, in steps of four, in the kernel's clearing of pages. The block cache kept released blocks by size, and a step's forward passes,
backward passes and update use different sizes, so it unmapped one phase's blocks to map the next's. A virtual machine that returns free pages to its host pays twice.
`BlockCache` now merges adjacent released blocks and splits them again, within the same bound on mapped memory.

| | before | after |
| --- | --- | --- |
| A microbatch of `fenmark`, four machines | 1 | 0.976 to 0.991 |
| Its update | 1 | 0.954 to 0.992 |
| Clearing pages in a run of 8 workers with 22 microbatches, Zen 4 | 1.63% of the CPU time | 0.21% |
| The same on Zen 5, two runs each | 2.95%, 2.69% | 0.83%, 0.77% |
| Clearing pages in the update of a 1.3B layer, with Muon; with AdamW | 2.9 s; 2.0 s | 0.7 s; 0.02 s |

Moving free huge pages with `mremap` would remove the rest, but every moved page becomes a mapping of its own, and Linux allows 65,530.

## Changes

Gains are in ms of a microbatch of about 110, unless stated.

| change | gain by itself | kept |
| --- | --- | --- |
| The forward pass rounds one square's weights between the next square's products | 0.7. None while GCC spilled its sums; on AVX2, 3 ms slower | with VNNI |
| The backward pass takes the exponentials between the products for T | 0.4 to 0.6 | with VNNI |
| T is rounded per key and per query in one pass; each tile reduces its own maxima; vector transposes and byte shuffles for packing | About 1 together | yes |
| Attention's gradients go to rotary square by square, while in cache | Not resolved alone; a head's fp32 query gradient shrinks to 256 rows | yes |
| Each tile prefetches one row of the key and value gradients | 0 to 1.0 on four hosts | yes |
| The same in bursts of 32 lines | None: the burst stalls | no |
| Prefetching the next head's inputs during the products | None: they leave L2 first | no |
| The weight gradient prefetches its next chunk instead of its next task | 0 to 8% of that task, most on busy hosts, which is what operands in L2 give | yes |
| Weight-gradient tasks of 256 rows; chunks of 2 or 8 blocks | None | no |
| The rounded gradient's rows are prefetched | 0.2 | yes |
| bf16 and fp32 products drain the prefetch queue, and every product names its next block | 0.3 to 0.7 | yes |
| rANS entries by scalar loads in bulk, instead of gathers | 0.25 to 0.5 | yes |
| Stochastic rounding: one multiplication less, hashes in bulk, a rounding conversion | 0.3 | yes |
| The row predictor in one loop, with a vector comparison for repeats | 0.45 | yes |
| The anchors' gradient from one sorted list of rows, with prefetching | 0.25 | yes |
| The loss: two chains of maxima, and the next row prefetched | 2.1 of the head's 78 | yes |
| Column quantization prefetches its next strip; a padded stride for the logits' gradient | 2.4 of the head's 91; up to 0.4 in a layer | yes |
| Vector transposes in Newton-Schulz and in packing | 2.5 of the update | yes |
| Anchors added, and the gradient copied, inside the layers' blocks | 0.2%, as before | no |
| Keeping the forward pass's int8 queries, keys and values | 0.2 to 0.6%: the backward pass then reads them from memory | no |
| VRANGEPS for maxima, and one VPERMW to load bf16 | None | no |
| Constant strides in the int8 tile, and its last two words row by row | 1 to 3% with warm caches, none in a microbatch | no |
| Prefetching the 64-bit sums, or the anchors' rows | None | no |
| Forbidding GCC to spill integers to vector registers | None | no |

## Wrong guesses

- **A third multiplier.** If VPMADDUBSW had a pipe that VPDPBUSD lacks, a tile that mixes them would gain up to a fifth. On Zen 4 and Zen 5, each of the three takes one slot of the same two pipes.
  Additions, maxima and conversions beside them are free, and a shuffle costs a seventh of a slot.
- **Weights that stream from L3.** A block's weights exceed L2, but making every panel an alias of the first, which gives wrong results, gained at most 1.3%.
- **Fewer instructions in the rotations.** Removing 2 of 17 per vector changed nothing measurable.

Not built: adding each task's rows to the 64-bit sums while they are in cache (at most 1 ms on a quiet host and 3 on a busy one; an error would have to undo it), and skipping the masked
parts of diagonal squares (0.6 ms, computed).
