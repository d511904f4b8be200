# Buffers and stored activations

## Problem

A block allocates about 45 MB of activations per microbatch, and scratch matrices in every task. On
virtual machines a first touch of fresh memory is so slow that it showed as the largest
non-arithmetic entry in the first profiles. A worker must also hold as many microbatches as possible ([scheduling.md](scheduling.md)).

## Buffers

`Buffer` takes blocks from a process-wide cache with eight size classes per power of two. Blocks of
2 MiB or more are aligned and advised as huge pages. Times are for one block's three passes, by the
method in `gemm-microkernel.md`.

| variant | time |
| --- | --- |
| unmap every released block | +75% |
| no huge pages | +3.4% |
| also carve blocks under 2 MiB from huge pages | -0.4%: within noise, not kept |

The first cache held at most half of the peak use. By arithmetic that refaults half of all
activations every step, because a step ends by releasing all of them. Now used and cached bytes
together may reach the peak use plus an eighth and 32 MiB, so memory stays flat and bounded. The cache prefers
a block that the same thread released, which should still be in that core's L2; this was not
measured on its own. Blocks under 32 KiB come from malloc, so a block of hidden size 8 and 3 tokens
takes 11 microseconds for all three passes. Released blocks were later [merged and split](microbatch-same-bits.md#page-faults) too.

## What a layer stores

| after | bf16 values per token (20M model) | per 2,048 tokens |
| --- | --- | --- |
| forward | two normalized inputs, q, k, v, attention output, gate, up: 4,352 | 17.1 MiB |
| input gradient | the two factors of each of the seven weight gradients: 6,016 | 23.6 MiB |

- The residual stream is not stored: RMSNorm's backward pass needs only the normalized input and
  one scale per token. The gained input and SwiGLU's output are recomputed, for about 0.5% of the time.
- Recomputing gate and up would save 5 MiB for 7% more FLOPs, and was not built.
- Logits exist only for one block of 128 tokens (16 MB at a vocabulary of 32,000). The head's
  forward pass therefore also computes its input gradient, and stores the logit gradient in bf16.
