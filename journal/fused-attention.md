# Fused causal attention

## Problem

At 2,048 tokens and hidden size 512, attention is 34% of a block's required FLOPs (38% with the
backward pass's recomputed scores). With head size 64, a vector of 16 scores costs only 32 cycles of
matrix products in the forward pass, so every softmax instruction shows. The bits must not depend on
the vector length.

## Design

- **One query per lane.** Scores are computed transposed. Sums over keys then run down a lane, in
  key order: no horizontal reduction, and the same order on every instruction set.
- **Softmax in registers.** The score tile is 4 keys by 64 queries. Its 16 accumulators still cover
  VDPBF16PS's latency, and leave 16 registers for the exponential. In a profile, the score tile with
  its softmax costs 1.17 times the plain product of the same size forward, and 1.04 times backward.
- **No running maximum.** fp32 and bf16 share an exponent range that holds e^score for any usual
  score. The forward pass takes 2^score directly and checks afterwards that each query's sum lies in
  [2^-80, 2^100], which is roughly a largest score between -55 and +69. If not, those lanes' weights
  are recomputed from the stored scores with the exact maximum subtracted, so a query's bits never
  depend on later tokens. The usual online softmax was not built.
- **A cubic for 2^x,** with a relative error of 1e-4. The weights are rounded to bf16 (4e-3) anyway.
  The loss and SwiGLU use a quintic.
- **One task per head,** with dQ, dK and dV all accumulated in that task, so that threads never
  split a sum. The price: attention uses at most heads x sequences threads.

## Measurements

One block's three passes, by the method in `gemm-microkernel.md`.

| variant | time |
| --- | --- |
| every query out of range, recomputing scores and products (first version) | +26% (forward +83%) |
| every query out of range, from stored scores (kept) | +2.4% (forward +7%) |
| storing the scores when no query is out of range | 0% (forward +1.2%) |
| quintic 2^x in attention | +0.7% |
| unroll the score tile's loop by 4 (kept) | -0.6%, within noise |
| larger blocks: 256 keys forward, groups of 512 backward | +0.3% |
| smaller blocks: 64 keys forward, groups of 128 backward | +0.5% |
| no groups of keys in the backward pass (kept) | -0.2%; -1% at 1.3B |

Wrong guess: that out-of-range scores are too rare for their cost to matter. An instrumented
2,000-step run (8 layers, hidden size 128, head size 64, sequence 256, Muon without weight decay)
at learning rate 0.02 had at most 0.01% of its query blocks out of range. At 0.06 it had 69% by
step 240 and 87% from step 400, and a much worse loss. So the scores of a query block (512 KB) are
now stored, and the weights are multiplied by the values only after the check. The bits are the same.

Wrong guess: a head's operands and gradients take 3 MB, three times L2, so the first backward pass
kept groups of 256 keys resident while the queries streamed past. It gained nothing: a 64 by 64
block reads 56 KB in 20,000 cycles, which L3 delivers. The grouping was removed.

Not built: skipping the masked half of the diagonal blocks, which is 3% of attention's products.

Larger backward blocks, scores that are stored only on demand, and a softmax that overlaps the next tile came later: see `microbatch-roofline.md`.
