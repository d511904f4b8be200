# The state and its update

## One buffer

A state is hashed, saved and sent at every step, and is 30 to 50 MB on `fenmark` and over 2 GB at the
1.3B shapes. So its canonical encoding is its only storage: the optimizer reads the parent's buffer
and writes the child's, and saving or sending copies nothing. The kernels' packed weights are built on
first use. One list of parameters gives the layouts of the state and of the sums, the initialization,
the update and the export.

The state carries the run's definition as text (about 1.3 KB). The alternative, passing the
configuration to `evaluate` and `export`, cannot be checked without the training data, because the
run ID covers the data. A forgotten `--set model.rope_theta` would have exported a wrong model
silently.

The bytes are hashed twice, once for the checksum inside them and once for their name. That is about
3% of a profile that is almost all updates, and lets any holder detect damage without a second file.

## Newton-Schulz

Muon's orthogonalization is most of the update: 30 GFLOP for a `fenmark` stage, in an update of 88 ms.
Two of each iteration's three products are symmetric, so only their upper tiles are computed and then
mirrored. The bits are identical. One thread, CPU time, best of 60 alternating runs (3 and 2 for the
large shapes):

| matrix | full products | upper tiles |
| --- | --- | --- |
| 512 x 512 | 13.7 ms | 9.7 ms |
| 640 x 512 | 14.1 ms | 10.9 ms |
| 2048 x 2048 | 780 ms | 549 ms |
| 5632 x 2048 | 1,831 ms | 1,538 ms |

Timing the whole update could not resolve this gain on a busy machine (104-117 ms against 98-126 ms).
Not tried: dividing the matrices among a stage's replicas, which would add an exchange to the
critical path to save about 2% of a step.

## Stored activations

The first version kept everything that the weight-gradient task could use: the anchor offsets, two
fp32 gradient streams for the anchors, and both factors of each projector term. Its bound was 47 MiB
per microbatch on a middle stage, and the number of stored microbatches turned out to limit the step.
The anchor and projector gradients are far smaller than their factors, so the backward pass now
computes them. The bound is 27 MiB, of which the layer itself takes 23.5, and the digests did not
change. The cost is about 1.3 GFLOP moved onto the backward pass.

## Anchors and a new run's seed

The anchors' fixed matrix was first drawn from the run's seed. A run that continues from an export
should change its seed, to read new data, and that would have invalidated every trained table. The
matrix is now part of a fixed DCT-IV basis, which also needs no QR factorization at start.

## The trainer's threads

One thread per microbatch needs no synchronization inside the kernels, but 64 microbatches on 28
threads take three rounds, so at most 76% of the cores work. The microbatches that do not fill a round
therefore get several threads each. This follows from the arithmetic; it has not been timed on an idle
machine.
