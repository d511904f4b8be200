# The compression recipe: anchors, rank, bits and projector

## Problem

Validation loss at 8x must stay within 3% of uncompressed, with a target of 1.5%, and 32x should stay
within 3%. An earlier short study had the published recipe (rank = hidden size / 8, bf16) at +4 to 5%,
the best split of rank and bits at +1.8%, and 32x at +4.1%.

No GPU was available, so options were screened on small CPU runs and only the choice was run at full
size. Each table has one seed unless it says otherwise. Uncompressed seeds differ by 0.2% (half width)
to 0.6% (`fenmark`), so differences under about 0.5% mean nothing.

| scale | implementation | hidden size | tokens per step | steps | learning rate |
| --- | --- | --- | --- | --- | --- |
| prototype | PyTorch, entropy estimated and no coder run, fixed projector | 256 | 16 x 256 | 240 | 0.02 |
| small batch | farpipe 925ac95, before row prediction | 512 | 8 x 1,024 | 400 | 0.02 |
| half width | farpipe 9167212 | 256 | 32 x 1,024 | 400 | 0.02 or 0.04 |
| `fenmark` | farpipe | 512 | 64 x 2,048 | 400 | 0.04 |

The last two are in `benchmarks/loss_results.jsonl`, and `codec-losses-0.1.0.md` has their tables.

## 1. Keep the embedding off the link

As first designed, the anchor tables start near zero, each with its own random expansion. The embedding
then travels through every boundary: it takes most of the bits, although the receiver has the token IDs.

Changing the tables alone did little. Prototype, rank 64, no quantizer, an earlier mix of the corpus,
uncompressed 3.941:

| anchors | validation loss |
| --- | --- |
| deviation 0.02, rate 0.03 | 4.079 (+3.5%) |
| deviation 1 (independent values), rate 0.03 | 4.067 (+3.2%) |
| deviation 0.02, rate 0.1 | 4.035 (+2.4%) |

The gain came from subtracting the embedding itself at stage 0, and starting every later table as a
copy of it, so that only the blocks' outputs are sent. Prototype with the transform quantizer and the
term of `codec-scale-gradient.md`, uncompressed 3.553:

| anchors | 32x, rank 64 | 8x, rank 128 | deviation of Z at boundary 0, 32x |
| --- | --- | --- | --- |
| as first designed, anchor rank = rank | +6.4% | +1.1% | 2.7 |
| the same at rank 40 with more bits | +4.9% | | 3.6 |
| the same at rank 64, with a step per token and errors weighted by the other direction's covariance | +6.5% | | 2.6 |
| embedding copies, anchor rank 64, orthogonal to the initial projector | +2.6% | | 0.5 |
| embedding copies at full width | +1.1% | -0.6% | 0.5 |

The anchor rank is half the hidden size. Full width doubles the tables, their optimizer state and their
replica traffic, and did not win consistently in farpipe:

| anchor rank / hidden size | small batch, rank 128, 1.84 bits | small batch, rank 256, 3.88 bits | half width, 32x |
| --- | --- | --- | --- |
| 1/4 | 3.066 | 3.205 | |
| 1/2 | 3.059 | 3.142 | 2.250 |
| 1 | 3.064 | 3.091 | 2.298 |
| no anchors | | | 2.801 |

The earlier study suggested a lower anchor rate. That was wrong: 0.03 gave 3.143 against 3.059 for 0.1
(small batch). The default is the embedding's rate.

## 2. Rank against bits

The guess was rank 256 at 8x and 128 at 32x, since entropy coding should give useless axes no bits.
Lower ranks won at equal bytes. Small batch, uncompressed 3.116 (3.153 with Muon's rate halved):

| bytes of | rank, bits | validation loss |
| --- | --- | --- |
| 32x | 88, 2.69 | 3.016 |
| 32x | 128, 1.84 | 3.059 |
| 32x | 168, 1.41 | 3.133 |
| 8x | 256, 3.88 | 3.142 |
| 8x | 336, 2.97 | 3.180 |

Here 32x beats uncompressed by 3%, and beats 8x. With 3.3M tokens the model is limited by its speed of
learning, not by capacity, and a narrow stream with per-stage embeddings learns sooner. **That
advantage is gone at the real batch, so short runs flatter compression.** The default was therefore
not taken to the low end: `bits = 15 / sqrt(ratio)`, which is rank 192 at 8x and 96 at 32x for `fenmark`.
At half width and 32x, that rank (48) gave 2.250 and rank 64 gave 2.272. The last section has rank 120 at full size.

## 3. The learned projector does not pay at this size

| | fixed | step 0.05 (default) | step 0.25 |
| --- | --- | --- | --- |
| small batch, rank 128, 1.84 bits | 3.092 | 3.059 | 3.091 |
| small batch, rank 256, 3.88 bits | 3.138 | 3.142 | |
| half width, 32x | 2.251 | 2.250 | |

One gain of 1.1% and two ties. The likely reason is a symmetry. In training from scratch, rotating the
residual stream and every matrix that reads or writes it leaves the function unchanged, apart from the
norms' gains, so no subspace is better than another, provided that all boundaries share it. The
blocks receive gradients only inside the subspace and learn to write there. A projector should have
something to learn where the weights are already committed, as when starting from a pretrained model;
that was not measured, and neither was initialization from principal axes. Learning stays on, as it was never
worse by more than the noise.

## 4. The learning rate changes the answer

The configuration's 0.02 came from runs with a 16 times smaller batch. Uncompressed `fenmark`, with
every AdamW rate scaled along:

| learning rate | step 100 | 200 | 300 | 400 |
| --- | --- | --- | --- | --- |
| 0.01 | 3.574 | 2.734 | 2.134 | stopped |
| 0.02 | 3.174 | 2.227 | 1.825 | 1.701 |
| 0.04 | 2.966 | 2.070 | 1.772 | 1.655 |
| 0.08 | 3.020 | 2.083 | 1.789 | 1.666 |

A baseline with too low a rate hides the gap. At half width, 8x is at -1.2% with both runs at 0.02 and
+0.5% with both at 0.04; 32x is at +1.2% and +2.4%. The runs on other shapes and on the other corpus
used 0.02, so expect their tuned gaps to be 1 to 2 points higher than listed. The AdamW rates were not
tuned separately for either side.

## 5. Does the quantizer leak later tokens?

A message's scales and step depend on the whole sequence, so a model could lower its validation loss by
reading them. To check, trained half-width models were exported and evaluated with bf16 in place of the
quantizer, which is strictly causal. A leak would make that loss higher.

| trained at | through the quantizer | causal |
| --- | --- | --- |
| 8x | 2.1976 | 2.1971 |
| 32x | 2.2502 | 2.2325 |
| 64x | 2.3278 | 2.3374 |

There is no net gain up to 32x. At 64x the model is 0.4% better with its quantizer, whether from a leak or
because it has adapted to the dead zone.

## Result

8x meets the 1.5% target on three seeds (+1.2, +1.1 and +0.5%), and the gap does not grow over 1,500
steps (+0.06% at the end, at a rate of 0.02 that was not tuned for that length). 32x misses 3%:

| `fenmark`, 32x, seed 1 | step 100 | 200 | 300 | 400 |
| --- | --- | --- | --- | --- |
| default: rank 96, anchor rank 256, anchor rate 0.2 | +1.9% | +1.0% | +2.6% | +3.3% |
| anchor rate 0.1 | +3.1% | +0.1% | +2.7% | +3.4% |
| `anchor_rank = 512` | -0.3% | +0.4% | +2.8% | +3.3% (1.7098) |
| `rank = 120` | +1.3% | +0.4% | +2.7% | +3.7% (1.7162) |

The last two rows are at 1a6ed50, with 1.8% fewer bytes per message, and are not in the results file.
The gap opens late, so the guess was capacity, but neither wider anchors nor a higher rank closes it.
The default is unchanged. Not tried at full size: a rank below 96, different ranks per boundary, and a
learning rate tuned for the compressed run.

At equal bytes (half width, 32x) the transform coder is at +1.2%, and vector quantization at +7.0%, or
+7.2% along the principal axes. The plain scalar code is at +5.4% with 9% fewer bytes. So `transform`
is the default at every ratio. (The two RVQ runs were repeated after a fix to their layout: see `codec-quantizers.md`.)

Two settings outside the codec cost more at half width than the smaller trials in `update-delay.md`
and `gradient-sums.md` suggest: the update delay costs 8.3% at 8x and 10.4% uncompressed, and 4-bit
gradient sums cost 2.9%.

## Defaults in 0.4.0

Setting `rank`, `bits`, a quantizer other than `transform`, `anchor_rank`, `anchor_learning_rate` or `calibration_steps`
selects the subspace method, unless you set `standard_model`. Do not use that method for other trained weights, where it
costs over 10% of loss.

The anchors are parameters that an uncompressed model does not have. They add 36% to the 20M model and 9% to the 1.3B
model. Their size is capped, so a large vocabulary would make them too narrow, and such a run is a standard model.

| key | default | meaning |
| --- | --- | --- |
| `anchor_rank` | up to `hidden_size / 2`, or all of a `hidden_size` of 64 to 127 with Muon | The columns of an anchor table |
| `high_rank` | true for a subspace with `hidden_size` below 256 | Up to 8x, derives the rank for 4 bits per value: half the width at 8x |
| `fold_bases` | true for a subspace with `hidden_size` from 512, 65,536 tokens per step, and 1,024 and `hidden_size` per microbatch | Saves 14% of a `fenmark` middle stage's time by multiplying the bases of each subspace of up to half the width into the neighbouring weights. It changes only the rounding |
