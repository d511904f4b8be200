# The rounding of int8 attention

[Products in int8](int8-products.md) has the format. [The attention tiles](int8-attention-tiles.md) has the speed.

Runs are `fenmark` with Muon at its default rate and one seed, unless stated. Narrow is hidden size 128 with 16 microbatches of 1,024 tokens, and half width is
hidden size 256 with 32.

## Problem 1: the scores grew without bound

Release 0.2.0 rounded everything to nearest, and its longest run had 1,500 steps. Longer runs broke the 3% promise, compressed or not: after 3,600 narrow steps a
head's mean score was 4,600, against 32 in bf16. In a sharp head, a few score gradients set the scale of their block, and the many small ones become zero. Those small
ones are the force against further sharpening, and Muon gives a small but steady bias the same step size as any other direction.

| 8x against uncompressed bf16 | bf16 | to nearest | score gradients rounded stochastically |
| --- | --- | --- | --- |
| Narrow, 3,600 steps | 0.0% | +6.8% | 0.0% |
| Half width, rate 0.04, step 1,200 | +1.6% | +6.0% | +1.6% |

Centering the keys and weight decay only delayed the growth. Normalizing the output by the rounded weights made it worse. An earlier dither had been removed because
400 steps showed no gain: the wrong test for a bias that compounds.

### The same bias in the other products

`tests/kernels/int8_attention_test.cc` builds a head with values 1,000 times smaller than the largest of their block, and measures the share of their
contribution that arrives. With the dither replaced by 1/2:

| product | retained | now |
| --- | --- | --- |
| Weights times values, in the forward pass | 0.3% | stochastic |
| Score gradients, for the queries | 0.4% | stochastic |
| Score gradients, for the keys | 0.4% | stochastic |
| Weights, for the values' gradient | 4.7% | stochastic |

All four now retain 100% within the test's 5 or 10%. The other products rotate first, so that small values survive much longer. In an emulation with one outlier among
unit normal values:

| outlier | 1,000 | 2,000 | 4,000 | 10,000 |
| --- | --- | --- | --- | --- |
| Retained in a block of 128 | 100% | 99.6% | 92% | 11% |
| Retained in a block of 512 | 100% | 98.9% | 56% | 3% |

The logit gradients reach such ratios in every row, so the head's input gradient is dithered. The head's weight gradient reaches them only in the blocks in which a rare
token is a target, where the lost probabilities are at most 3% of that target's term (computed). It and the layers still round to nearest; the long runs below show no drift.

### The dither

It is a table of the golden-ratio sequence, indexed by key + query, so that the sums over keys and over queries are both stratified. Its offset is a hash of the scales of
the square's first query and key, which is causal. The table's entries include the exponent that turns the sum into a fixed-point number, so one addition or FMA both
dithers and rounds.

Seven bits instead of eight keep VPMADDUBSW from saturating, and align the integer with a byte of the float. They raise the error of a token's query and key gradients
to 3 to 4%, and that of a key bias, whose terms almost cancel, to 5 to 12% in the smallest tests; the tests' tolerances were raised to match. Validation loss after 400 steps at half width, seeds 1 and 2:

| | bf16 | 8 bits, only score gradients stochastic | 7 bits, all stochastic |
| --- | --- | --- | --- |
| Muon at 0.04 | 2.2468, 2.2591 | 2.2505, 2.2541 | 2.2495, 2.2532 |
| AdamW at 0.003 | 3.2625, 3.2068 | 3.2604, 3.2069 | 3.2274, 3.2214 |

AdamW is in its steep phase there, so two seeds do not show that its earlier gap of 0.5 to 1.7% is gone. It still defaults to bf16.

### Confirmation

Validation loss with the final int8 arithmetic of the model. The run at full width has 8 microbatches of 2,048 tokens. The codec at 8x predates the int8 projection of gradients.

| run | step | bf16, uncompressed | int8, uncompressed | int8 at 8x |
| --- | --- | --- | --- | --- |
| Narrow | 1,000 | 2.4103 | 2.4049 | 2.4107 |
| | 4,000 | 2.0943 | 2.0909 | 2.0980 |
| | 7,000 | 1.9875 | 1.9836 | 1.9832 |
| | 10,000 | 1.9058 | 1.9033 (-0.1%) | 1.9040 (-0.1%) |
| Full width | 500 | 2.6504 | 2.6230 | 2.4766 |
| | 1,000 | 2.0279 | 2.0292 | 2.0290 |
| | 1,500 | 1.8221 | 1.8236 (+0.1%) | 1.8307 (+0.5%) |

The narrow runs read the corpus of 59M tokens 2.8 times. `fenmark`'s own batch of 64 microbatches was not run for 1,500 steps.

## Problem 2: large key and query biases

A bias that all keys share leaves the softmax unchanged, but sets their scales. With biases of the size reported for Qwen2.5, a trained 2M model evaluated up to 5.6% worse.

| option | why not |
| --- | --- |
| Subtract the first key | It is an attention sink, unlike the others. It does nothing for queries, or for biases in channels that rotate |
| Subtract a reference query and key per square | Two rank-one corrections per square, 12% of a product (computed), and more noise where there is no bias |
| Balance query against key channels | Fails when both are large in one channel |
| Scores in 16 bits | About 20% more time for every head with VNNI (computed) |
| **Change to bf16 where the error is large** | Chosen. It needs no new kernel, and covers every cause of large norms |

The estimate of a score's error is the query's scale times the largest key scale so far times a constant, so the choice is causal. The backward pass of such a head first
repeats the int8 prefix in bf16: with another forward pass's sums, a query's score gradients would not add up to zero.

A random model with one head of 128, against bf16, with a limit of 0.25: +0.05% with bias norms of 300 to 780 in the keys and 40 to 100 in the queries, at most +0.11% at
ten other sizes, and +0.48% with a query bias of 200. That last case moved the limit to 0.2. In SmolLM2-135M the largest estimate of a head and
sequence has a median of 0.11 and a maximum of 0.29; 18% exceed 0.15, 3% exceed 0.2, and 0.2% exceed 0.25.

Wrong guess: that attention would dominate a real model's error. In an emulation of release 0.2.0's format on SmolLM2-135M, the KL divergence from fp32 was 0.0002 for the
scores, 0.00005 for the values, and 0.0057 for the matrices, mostly `down_proj` and the head. The real loss on 8,192 tokens is 2.6160 in transformers, 2.6164 in bf16 and 2.6233 in int8.

## The alert

The log sums of the forward pass measure the scores at no cost. They are summed as a term of the step, so every replica has the same metric and no message changes. A state's digest
covers its metrics, so bf16 runs, whose digests must not change, lack it. A bound from the weights' norms would have needed no term, but says little about actual scores.

The largest `attention_score` of a narrow run that rounds to nearest, at 7 bits and without the change to bf16:

| step | 400 | 600 | 800 | 1,000 | 1,200 | 1,600 | 2,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| score | 22 | 46 | 113 | 243 | 483 | 1,637 | 4,577 |

The uncompressed confirmation runs end with 40 (narrow) and 37 (full width) in their largest stage.
So the limit is 256. Trained weights with biases can start above any fixed limit, and get four times their first score.

## Stored runs

| option | why not |
| --- | --- |
| Keep the old kernels for old runs | They give wrong results |
| Continue under the same ID | Two releases would compute different digests for one step, and replay would report corruption |
| **A setting, `training.int8_version`, and a fork** | Chosen. bf16 runs do not store it, and keep their IDs |

`train` and `launch` see all stages, so they fork at the last commit by themselves. The fork is marked as live: otherwise a command that still has an earlier `--fork-at` would
roll the run back at its next start. Workers may have different last commits, and two forks refuse each other, so they print the command.
