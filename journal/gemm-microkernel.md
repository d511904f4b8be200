# One microkernel for every matrix product

## Problem

Results must have the same bits on AVX2, AVX-512 and AVX-512 BF16, and BLAS libraries change their
accumulation order with the CPU. Matrix products are over 90% of a block's time, so our own GEMM
must also be as fast as theirs. A Zen 5 core issues two VDPBF16PS per cycle: about 430 GFLOP/s on
the test machine.

## Design

- The microkernel reads 32-bit words, either a bf16 pair or one fp32 value. One set of packing and
  blocking code therefore serves the bf16 GEMM, the projector's fp32 GEMM and attention.
- The tile is 6 rows by 4 vectors (6 by 2 on AVX2). Each output element is one accumulator chain in
  ascending k. Splitting k into chunks stores and reloads that accumulator, so no block size, tile
  shape or thread count can change a bit, and all tuning below left the fingerprint unchanged.
- The left factor is never packed for its own sake: it is read in place, or as the transpose of a
  right-hand panel. Both factors of a weight gradient thus have one format, which the input-gradient
  pass writes while the rows are in cache.
- Highway 1.0.3 has no bf16 target. Its AVX3_DL target stands in, with VDPBF16PS and the two
  conversions as inline assembly. Cooper Lake has BF16 without VBMI2, so it runs the AVX-512 path.
  Dispatch is our own macro: Debian ships libhwy only as a shared library, and the fingerprint must
  be able to choose the target.

## Method

The machine was shared and one binary varied by 1.6x between runs, so the first comparison, the
minimum of 12 runs of separate processes, resolved nothing under 3%. What worked: build each variant
as a shared library, load all into one process, run one block (three passes, 2,048 tokens) from each
in random order 30 to 40 times, and take the median of the per-round ratios. Two copies of one
variant then agree within 1%. The 1.3B rows had only 4 rounds, and are good to about 4%.

## What each change did to a block's time

| change | 20M | 1.3B | kept |
| --- | --- | --- | --- |
| first version: one call per tile, 384-word chunks | 116 ms at best | | |
| unroll the k loop by 2 | -1.7% | | no, by 4 |
| loop over tiles inside the kernel, not unrolled | -1.2% | | yes |
| the same, unrolled by 4 | -2.6% | | yes |
| remove the prefetch of the next panel | +0.6% | +4% | no |
| remove the prefetch of the next output tile when accumulating | -1% | +2% best, +14% median | no |
| prefetch the output tile before overwriting it | +1.6% | | no |
| chunks of 128 words, so that a panel fits L1 | none | | no |
| chunks of 256 words | | +1% | no |
| chunks of 512 words | +0.3% | -1% | yes |
| non-temporal stores for the weight gradient's factors | -0.5% | | no, within noise |
| token blocks of 64 instead of 128 | +1.3% | | no |
| AVX2: expand both factors to fp32 per chunk, not per tile | -18% | | yes |
| the same with chunks of 32 or 128 words instead of 64 | -15%, -14% | | no |
| AVX-512 without BF16: the same expansion | +20% | | no |

## Wrong guesses

- That a panel must stay in L1. The tile needs 21 bytes per cycle from it, which L2 delivers.
- That expanding to fp32 would help AVX-512 as it helps AVX2. A 6 by 4 tile spends 10 unpacking
  instructions per 24 FMAs, against 8 per 12 on AVX2, and Zen 5 has two spare pipes for them. Intel
  cores with two 512-bit ports may prefer the expansion; none was available to measure.
- That one weight-gradient shape had a cache conflict, at 120 GFLOP/s. The benchmark was timing
  first-touch page faults; with a warm-up call it ran at 292 under the same load.

## Where it stands

In the least loaded minute, one 20M block took 114 ms (median of 30; best 109), which is 77% of a
430 GFLOP/s peak; the best 1.3B block took 1,737 ms, 91%. On AVX-512 without BF16 the best 20M block
took 226 ms, and on AVX2 483 ms. A profile puts 91% of the 20M block's time in the tile loops, and 7%
in packing, copies and row kernels. Thread scaling was never measured with four idle cores: with 37
runnable threads on 32 cores, the paired ratio for 4 threads was 3.1x.
