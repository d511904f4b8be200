# Sending a new codec every step without spending the ratio on it

## Problem

The ratio counts codec synchronization. At 32x a `fenmark` boundary may send 4.19 MB each way per
step. A 512 x 128 projector in fp32 is 262 KB, and transform coding adds a 128 x 128 rotation per
direction: 393 KB forward, 9.4% of the budget. The feedback (a projector term and a covariance) is
328 KB backward. A projector must also stay orthonormal to 1e-6, which bf16 misses by orders of magnitude.

## Options

Sizes are by arithmetic, for rank 128 at 32x.

| option | forward bytes per step | verdict |
| --- | --- | --- |
| fp32 projector and two rotations | 393 KB (9.4%) | Too large |
| Fold the forward rotation into the projector, since `A A^T` does not change | 328 KB (7.8%) | Kept. It also removes a product per message |
| The same with 16-bit elements, orthonormalized again by both ends | 166 KB (4.0%) | Kept for explicit `rank` and `bits`, where reference tests compare updates |
| The same with 8-bit elements | 84 KB (2.0%) | **Default.** 1.5% at today's rank of 96 |
| Differences from the previous version | Not built | A version would no longer be self-contained: a worker that joins or refuses would need a chain |
| A new version every few steps | Not built | Saves at most the remaining 1.5%, and adds a schedule to the protocol |

The owner keeps the fp32 master and publishes a rounded copy. It does not apply the master: it decodes
its own bytes with the constructor that the receiver uses, so the two ends cannot differ. Rounding to 8
bits turns the subspace by about 1% in amplitude, 1e-4 in energy, against a quantization error of 1e-2
at 32x. Its effect on the loss was not measured by itself.

Codebooks travel whole for the same reason, though only one level changes per step. They are small
because subvectors share three groups of codebooks: 49 KB for both directions at 2 bits. One codebook
per subvector would be 262 KB.

## Retraction

The design proposed Newton-Schulz iterations in fp64. They converge only near the manifold, and an 8-bit
matrix needs three, each with two fp64 products. Gram-Schmidt in fp64 costs about one such iteration,
takes any full-rank input, and also serves the random rotations and the principal axes, so there is one
routine. Over 100,000 random updates of a 16 x 4 matrix, `max|A^T A - I|` never reached 1.3e-7
(`tests/codec/stiefel_test.cc`): it is the rounding of the fp32 store, and has no memory.

Principal axes get one round of orthogonal iteration per step, starting from the previous version's axes,
so there is no eigensolver and no stored rotation.

## Timing

The update of step n applies both projector terms of step n - 1. With those of step n, stage p could not
save until stage p + 1 had summed the same step and sent its term across a link. The price is that the
state holds its own sums and the previous version: the terms are in that version's coordinates.

A `fenmark` update at rank 192 takes 14 ms and loading a version 4 ms, against a step of seconds. At hidden
size 2048 and rank 768 they take 0.9 s and 0.2 s on one loaded core, and both use the thread pool, except
where a receiver loads a version.
