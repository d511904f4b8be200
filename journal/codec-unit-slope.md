# Unit slope

## Problem

A standard model of width 128 with Muon lost 1.8 to 2.7% at 8x. In a prototype, 4 more bits for the gradients left 1.5 to 1.8%, and 4 more for the activations left 0.6%,
so the forward code is the cause. Its dead zone shrinks what it codes, and each of seven boundaries shrinks the result again.

## Options

These are the prototype's results, by seed.

| option | result |
| --- | --- |
| **A gain per entropy context that makes the slope of decoded against original residuals 1** | 1.6, 1.9, 1.7% against 2.7, 2.5, 1.8%. With 4,096 tokens in the vocabulary, only 2.6% against 2.9% |
| Centroids, forward dither, steps per row, better predictors, more forward bits early or late | No gain |
| A lattice that all boundaries share | Would save under 3% of the noise |
| 2,048 token means that cost no bytes | 2.1% against 2.9%, emulated only |

## Decision

With `compression.unit_slope`, each activation message of a standard model has 29 gains of one byte, at most 1.25. Predictions use the rows without gains, so the search
for the step is unchanged. The kernels are element-wise over the rows of one level, and `QuantizerTest.IsIdenticalForEveryIsaAndThreadCount` covers them.
The plain squared error rises by about a tenth. The time was not measured apart from whole runs: 125 s against 120 s, on a loaded machine.

Width 128, 8 stages, Muon, 400 steps of 4,096 bytes of Python's standard library, against uncompressed bf16:

| run | seed 1 | seed 2 | seed 3 | mean |
| --- | --- | --- | --- | --- |
| Release 0.3.1 | +2.9% | +2.8% | +1.9% | +2.5% |
| Unit slope alone | +1.9% | +2.4% | +1.9% | +2.1% |
| **With the reserve for 1% of validation, as built** | +2.2% | +2.8% | +1.9% | +2.3% |
| With a reserve for its audits too, which was rejected | | | | +2.8% |

So the honest ratio of `bug-l5-ratio-omits-validation.md` takes back half of the gain.

SmolLM2-135M-Instruct in 8 stages, with AdamW for 20 steps of 4,096 tokens and no reserve, had 2.7224 uncompressed, +2.3% without unit slope and +1.0% with it.
That is one short run, validated on two sequences, so it shows only that trained weights are not harmed.

A subspace gains nothing. At 8x it has 4 to 5 bits. With 1.3 to 1.5 bits after a fork it was no better (`bug-l7-scalar-fork-halves-rank.md`). At width 64, a standard model
gained nothing either: +2.3, +2.5, +1.4% with unit slope and a reserve of up to an eighth of the bits, against +2.4, +2.3, +1.4% with neither.

## The estimate

It is unchanged, apart from following the bits that the reserve leaves. For the third row it says 4.5%, so it errs high for small steps at this width. A factor of 0.9 would have
removed the notice for width 128 with a vocabulary of 32,768, whose +3.5% was not measured again.
