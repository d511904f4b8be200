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

## Formats

A codec belongs to the state of the stage before its boundary. The next stage's part of its gradient, the **feedback**, is
applied one step late, so no update waits for another stage's update.

Messages, codec versions and feedback start with the same 64 bytes.

| bytes | field |
| --- | --- |
| 16 | XXH3 of everything after it |
| 1 | Format version, 1 |
| 1 | Kind: activation (0), gradient, validation, codec version, feedback |
| 2, 4, 8 | Boundary, microbatch, step |
| 16 | Run ID |
| 16 | Codec digest: the XXH3 of the whole version that encoded the message |

| kind | payload |
| --- | --- |
| activation, validation | The token IDs, `sequence_length + 1` per sequence, packed in `ceil(log2(vocab_size))` bits each; with `assistant_only_loss`, the number of targets of the whole step or validation (i64) and a bit per row that has one; then the quantizer's payload, which is plain bf16 for a standard model's validation |
| gradient | The quantizer's payload |
| codec version | Narrow matrices: the projector along the forward axes; the rotation to the backward axes, if they differ; the forward and backward codebooks, if any. A reader orthonormalizes the first two. With `weighted_axes`, one fp32 sensitivity per backward axis follows. With token means, their packed token IDs and their table follow, coded by `transform` at 3 bits and padded to its bound |
| feedback | Narrow matrices of one step's sums: metrics, the receiver's term of the projector gradient, gradient covariance and codebook statistics, as far as the layout uses them. Empty for step 0 |

A **narrow matrix** has, for each row, an fp32 scale and offset integers of 8 or 16 bits. On an
uncompressed boundary, versions and feedback have no payload.

With `compact_axes`, a standard model's version starts with the forward and then the backward axes as Householder
reflections, instead of the first two matrices, and its feedback has no covariance. Reflection i acts on the coordinates
from i. It is a pivot index (u32), whose coordinate is exchanged with the first, and a narrow row with the signed square
roots of the normal's elements after the first, which is 1. The first eighth of the rows have 8 bits, and the others 5.

| quantizer | payload |
| --- | --- |
| `bf16` | The values, row-major |
| `scalar` | A bf16 scale per row; then each row's packed codes |
| `transform` | For activations 14 prediction weights (i8), for gradients the column means (bf16); column deviations in quarter octaves (the maximum as i16, then a u8 distance each); a context (u8) and a stream of row deviations in half octaves; the step (fp32) and the context offset (i16); for activations with unit slope, 64 x (gain - 1) for the first 29 contexts (i8); one stream per 512 rows |
| `rvq`, `transform_rvq` | Column means, subvector scales and row scales (bf16); then packed indices by subvector, level and row. The levels of each subvector follow from its scale |

An rANS **stream** is a word count (u32), 16 final states (u32), and the 16-bit words: first the values
outside their context's range, then the coder's output.

The **codec state** inside a stage state has the format version (now 1), hidden size, rank and size of the
metrics (u32 each); the step (i64); in fp32 the projector (`hidden_size` x `rank`), its momentum, two
covariances, two codebooks, the token means (frequencies, token IDs, weights and means) and the owner's sums of that step, as far as the layout uses them; the
versions from that step to the last one that the state can compute; and the metrics in MessagePack.
