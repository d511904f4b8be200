# Integer gradient sums

## Problem

A step's state must not depend on which replica computed which microbatch, and an overlap between
two replicas' sums must be removable. Floating-point addition allows neither. The sums also cross
links and sit on the step's critical path, so their size and coding time matter.

## Design

Each row of a microbatch's gradient is rounded stochastically to `optimizer.gradient_bits` bits of
its own maximum, on a power-of-two grid, and added to 64-bit integers in units of 2^-48.

- **Round everything, then add.** The first plan added rows straight from the model's sink. A NaN in
  the last tensor would then have left a half-updated sum. Rows now go to an int16 buffer, which is
  also what the audit hashes. That limits the grid to 15 bits. The separate addition costs about 1 ms
  of a 26 ms weight-gradient task.
- **The overflow limit is per term** (2^14 / microbatches), not per sum. A check on the sum would
  depend on the grouping. Gradients are those of the step's mean loss, so the limit does not tighten
  as microbatches are added.
- **Codec statistics use the same path**, at 12 bits. One unit for all tensors means that the codec
  has to normalize them: raw covariances span 1e-11 to 1e7. An exponent per tensor was not needed.

## The grid

Validation loss after 400 steps of 16 x 256 tokens, uncompressed, hidden size 128, 4 stages of one
layer, on the benchmark corpus. This is a small model with a small batch.

| `gradient_bits` | seed 1 | seed 2 | mean against 15 bits |
| --- | --- | --- | --- |
| 15 | 3.4034 | 3.4628 | |
| **8** | 3.4059 | 3.4614 | +0.02% |
| 6 | 3.4127 | 3.4657 | +0.18% |
| 4 | 3.4511 | 3.4816 | +0.97% |
| 3 | 3.5223 | 3.5288 | +2.7% |
| 8, without clipping | 3.4019 | 3.4601 | -0.06% |

8 bits is free within the noise, and is the default. 6 bits saves about a fifth of the replica
traffic for 0.2%, which pays only where sums cross a saturated link. Clipping at 1 neither helped nor
hurt here; it stays on as a guard.

## The encoding

A row stores only the bit range that its values use. All the redundancy is in the top byte of that
range, so that byte goes to a stream of its own, which zstd can code as symbols, and the lower bits
are packed 8 values at a time with three shift-and-mask rounds. Decoding runs block by block in the
L2 cache: the update never builds a full 64-bit array.

`stage_benchmark configs/fenmark.toml 'model.layers_per_stage=[1,1,1]' training.steps=1
training.microbatches=24`, middle stage at rank 168 (2.85M values, 8 microbatches per sum). One Zen 5
thread on a busy machine, CPU time, best of 5:

| | bits per value | encode one | merge three | update from three |
| --- | --- | --- | --- | --- |
| packed | 9.84 | 3.2 ms | 6.5 ms | 88 ms |
| with zstd | 8.93 | 6.4 ms | 15.5 ms | 93 ms |

zstd saves 9% (0.32 MB) for about 5 ms of coding and decoding, so it pays below about 500 Mbit/s.

**A wrong guess.** The trainer showed about 6,000 page faults per step, and the per-block output
vectors looked responsible. Taking them from the block cache did not lower the count (7,700), and
encoding was slower in all three alternating runs (2.5-3.4 ms against 2.0-2.5 ms). A fault profile
showed them spread over every kernel, from cache evictions in a run with one microbatch. Reverted.

## Format

Replicas exchange the exact total of a set of microbatches. It has a checksum (16 bytes), the format
version (u32, now 3), the header's size (u32), a MessagePack header, and the blocks. The header has
the run, stage, step, shard, microbatch set, loss, boundary digests, each block's size, and the sum of the values and the loss modulo 2^64, which checks merges. On the wire, it follows its
provenance (a u32 checksum, the contributors' audited microbatches and two digests).

Values are 64-bit integers in units of 2^-48. The rows of all gradients and codec terms form one
list, cut into blocks of about 32,768 values, or of a sixth of the list if that is less. Each group of `optimizer.clip_group_parameters` is a segment of whole blocks.
Segment 0 is the last one, and includes the terms. Shard i of n has the blocks whose index in their segment is i modulo n,
and only shard 0 of segment 0 has the loss, the boundary digests and the audited microbatches. A block of zeros is empty. Any other block has:

| part | content |
| --- | --- |
| sizes | The high stream's plain size and its stored size (u32 each). If they differ, it is a zstd frame |
| high stream | For each row, `shift` and `width` (u8 each): bits `shift` to `shift + width - 1` hold all its values in two's complement. Then for each row with `width` > 0, the top 8 of those bits of each value |
| low stream | For each row, the remaining bits in planes of up to 8 bits, lowest first, packed in groups of 8 values |
| padding | 8 zero bytes |
