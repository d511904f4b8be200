# A codec that leaves the model unchanged

## Problem

The subspace method kept 3% only for Muon from scratch. AdamW lost 10 to 13% and a trained start 26%, and the export needed custom code.

Unless stated, runs have hidden size 128, 8 stages, 1,200 steps of 16 x 1,024 tokens, bf16 and one seed. The corpus is the benchmark
corpus with a twenty-fifth of its documents held out by CRC-32. Uncompressed Muon ends at 2.5394 (rate 0.02; 2.5398 at 0.04, 2.6711 at 0.01),
and at 2.5905 with seed 2. Runs pass through the formation of induction heads at different steps, so differences below 1% (Muon) or 2% (AdamW) mean little.

## Where the released code lost

At full rank without anchors, evaluated through the quantizer: 2.7276 (+7.4%). With 6 bits backward 2.6613, and with 6 bits forward 2.5833.
So the forward direction cost about three times as much as the backward one.

## Options, with Muon at 8x

The activations are weighted by `s^a` along the gradients' principal axes, where `s` is the relative variance plus a floor. Gradients are weighted by `s^-b`.
All rows are evaluated without the codec.

| a | b | floor | other | loss | 200 steps from trained weights (uncompressed 2.5231) |
| --- | --- | --- | --- | --- | --- |
| 0.5 | 0 | 0.2 | **default**: 436 token means | 2.6309 | 2.5578 |
| 0.5 | 0 | 0.03 | | 2.6282 | 2.5589 |
| 0 | 0 | | no weights | 2.6395 | 2.5605 |
| 0.5 | -0.2 | 0.2 | | 2.6399 | |
| 0.5 | 0.25 | 0.2 | | 2.6360 | |
| 0.5 | 0.25 | 0.03 | | 2.6434 | |
| 0.25 | 0.25 | 0.03 | | 2.6477 | |
| 0.5 | 0.5 | 0.03 | | 2.6568 | |
| 0.5 | 0.25 | 0.03 | no token means | 2.6472 | 2.5732, with the default weights |
| 0.5 | 0.25 | 0.03 | 1,024 means, and synchronization at an eighth of its cost, as at `fenmark`'s batch | 2.6028 | |
| 0.5 | 0 | 0.2 | 1,024 means | 2.6366 | |
| 0.5 | 0 | 0.2 | 2,048 means, 19% of the bytes | 2.6717 | |
| 0.5 | 0 | 0.2 | rank 96 | 2.6846 | |
| 0.5 | 0 | 0.2 | activations dithered | 2.7029 | |
| 0.5 | 0 | 0.2 | the step size's gradient term doubled | 2.6831 | |
| 0.5 | 0.25 | 0.03 | without that term | 2.93 at step 1,000, against 2.70 | 2.5887, with the default weights |
| 0.5 | 0 | 0.2 | gradients rounded to nearest | 5.48, diverged | |

I expected the sensitivity weights to be the large gain. They give 0.1 to 0.3%, within the noise, and nothing in the subspace method
(2.5724 against 2.5740 as released). They stay because they were never worse and cost nothing per message; the same switch moves the
projector's products to bf16, whose gain in time was below the noise of a node. Most of the way from +7.4% to +3.6% is probably the evaluation without the codec, which was not measured by itself.
Token means gain 0.6% from trained weights and little from scratch at this batch, where the row predictor already covers the frequent tokens.

Whitening the gradients, which I expected to suit Muon, hurt. Unbiased gradients are essential: with a dead zone, every run at 8x diverged.
At under 1 bit dither is expensive, which is the likely reason that 16x at only two boundaries loses 9% (2.7675; 2.8109 at rank 80).

## AdamW from scratch

| run | rate | uncompressed | 436 means (**default**) | 2,048 means |
| --- | --- | --- | --- | --- |
| seed 1 | 0.004 | 3.0651 | 3.0274 | 2.9721 |
| | 0.005 | | 3.0231 | 2.9358 |
| | 0.006 | 2.9073 | 3.0606 | 3.0188 |
| seed 2 | 0.004 | 2.8796 | 2.8915 | |
| | 0.005 | | 2.8868 | |
| | 0.006 | 2.7919 | 3.0943 | 2.9482 |
| seed 3 | 0.004 | 2.9718 | | 3.1807 |
| | 0.006 | 3.2619 | | 3.3528 |
| prose | 0.004 | 3.5041 | 3.6369 | 3.6726 |
| | 0.005 | | 3.4640 | |
| | 0.006 | 3.4466 | 3.6476 | 3.7329 |
| 4 stages of 3 layers | 0.002 | 3.5171 | 3.5069 | |
| | 0.004 | 2.8307 | 2.9786 | 3.0720 |

Seed 1 suggested the larger table, and I adopted it for a few minutes; the other runs refuted it. The released code gave 3.1220 for seed 1 at 0.006.
To see what is left to gain, at rate 0.006 (0.004 for three layers):

| | seed 1 | seed 2 | prose | three layers |
| --- | --- | --- | --- | --- |
| Every token's mean, and synchronization for free | 3.0193 | 2.9366 | 3.4539 | 2.9405 |
| 6 bits backward | 3.0453 | | 3.5892 | |
| 6 bits forward | 2.9434 | | 3.5375 | |

At hidden size 512, uncompressed runs gave 3.3119, 2.8974, 3.0171 and 3.6836 at rates 0.0005, 0.001, 0.002 and 0.004, and compressed ones 3.3551 and 2.9717 at the first two.
Not built: subtracting the initial embedding, which both ends can compute from the seed, and means that both ends derive from the decoded values. Neither needs any bytes.

## High ratios at boundaries 2 and 5, with the subspace method

| | 32x | 64x |
| --- | --- | --- |
| Default rank | 2.6067 | 2.6531 |
| Rank 16 | 2.6091 | |
| Rank 48 | 2.6684 | |
| Rank 48, anchors of full width | 2.7639 | |
| Default rank, gradients rounded to nearest | 2.6063 | 2.6517 |
| Default rank, 8x at the other boundaries | 2.6566 | |

The rank limit was supposed to be the cause of the gap, but more axes with fewer bits are worse, so the recipe is unchanged.

## Anchors for large vocabularies

Tables are limited by their rank, which needed no new format. A sixteenth of the width is expensive: 2.7838 at hidden size 128, and 2.2369 at 512,
against 2.1500 for a quarter, 2.1366 for a half and 2.2187 for a standard model. Hence the standard model below an eighth. Whether the share or the
absolute rank matters at hidden size 2,048 is not known. Hashed tables were not tried.

## Calibration

One round of orthogonal iteration per step replaces the projector's gradient in the first 20 steps. Its term has the gradient's shape, so it needs no
new message and no pass over the data before step 1. `measurements-0.3.0.md` has the gains. The anchors still start from the embedding and not from the activations' means,
which only the next stage could apply. Even the best variant is far behind a standard model, which is therefore the default.

## Time

A standard model's step is 13 to 25% longer than the subspace method's, against a target of 10% (`measurements-0.3.0.md`). It has 2.7 times the values to multiply and code, and adds a dense
term of 2,048 rows per microbatch; the shares were not profiled. Those runs used a build with `-O1` outside the numeric code.

## Behaviour in 0.4.0

In a standard model, `A` is a rotation of full rank, and the offsets are running means that both sides share. It follows
as many principal axes as 5% of a step's bytes can describe, and the means take at most 4%, so a small step keeps nearly
the bits per value of a large one. Rounding shrinks small activations, so each message also carries gains that undo it.
