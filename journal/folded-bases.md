# Folding the boundaries' bases into the weights

## Problem

A microbatch's products run near the multipliers' limit ([microbatch-same-bits.md](microbatch-same-bits.md)), so only fewer operations help. On a
subspace, a stage's input is `Z D^T + T[ids] P^T`, and its output is sent as `X E`. In `fenmark`, `Z` has 192 of 512 columns, and the 2,048 tokens of a
microbatch have about 550 distinct IDs. The first layer's `q_proj`, `k_proj` and `v_proj`, and the last layer's `down_proj`, still worked at the full width.

## Design

The bases are multiplied into those four weights once per step (`model/folded_input.h`, `model/folded_output.h`). Costs below are in units of
2,048 x 512 x 512 int8 multiply-adds, 1.6 ms on Zen 5; a bf16 product counts twice.

| products of a middle stage | plain | folded |
| --- | --- | --- |
| q, k and v: three passes | 9 | 3.4 by token, 1.2 by distinct token |
| `down_proj`: three passes | 3.75 | 1.4 |
| The projector's sample of rows, unfolded | | 0.27 at an interval of 16 |
| The gradient's rotation from `D` to its own axes | | 0.14 |
| Anchors | 0.54 | 0.27, and 0.1 for the output's sums |
| Expanding and projecting the activations | 1.5 | 0.75 |
| Everything else, but attention | 11.8 | 11.7 |
| **Total** | **26.6** | **19.2** |

On the first stage the input is the embedding alone, so its q, k and v cost 2.4 instead of 9.

The prototype saved 6 to 7.5% of a microbatch, and 9.5% of a 1.3B layer, but only without GQA, biases, QK-norm, masks, `update_delay` and calibration. Three
choices removed those limits:

| question | prototype | built |
| --- | --- | --- |
| The norm's backward pass needs `g . n`, and `g` is never computed | `q . dq + k . dk + v . dv` inside attention, which a bias or a QK-norm breaks | The gradients of the codes and of the tables, times their values. It is independent of attention, and costs keeping the tables |
| The projector's terms need whole rows of `X` and `dX` | Two more products in the weight-gradient task. The metrics and the calibration saw only the unfolded part | The projector's sample of rows also goes through the plain weights. The codec gets codes and whole sample rows, and needs no other change |
| Who expands and projects | The codec, in passes of their own | The layers, while a block of tokens is in L2 |

Validation, `evaluate` and `generate` stay unfolded. They are rare, and so keep the arithmetic of the export.

## Where it is a gain

A middle stage's microbatch against the plain path, paired on one Zen 5 core, with the exact backward pass and 8x, before [the further changes](#further-changes). Each figure is one run of 30 to 48 microbatches.

| width | tokens per microbatch | projector's row interval | time |
| --- | --- | --- | --- |
| 512 | 2,048 | 8 | **0.931**; first stage 0.831; AVX2 0.888; bf16 0.890 |
| 512 | 2,048 | 2; 1 | 0.975; 1.032 |
| 512, rank 256 | 2,048 | 4 | 0.971 |
| 512 | 1,024; 512; 256 | 8 | 0.951; 1.010; 1.063 |
| 256 | 2,048 | 8 | 0.987 |
| 256 | 1,024 | 2; 1 | 1.057; 1.086 |
| 128, rank 64 | 1,024 | 8; 1 | 1.001; 1.108 |

Folding the weights takes 4 ms per step and replica. The default therefore needs a width of 512, an interval of 4 and long microbatches. A boundary with
more than half of the width is never folded: at half, 3% is left.

## Further changes

Each is against the state before it, on a middle stage with the sampled backward pass, paired on one Zen 5 core. The first three were measured twice.

| change | gain by itself | bits | kept |
| --- | --- | --- | --- |
| A folded stage expands and projects its activations in int8 | 1.3 to 1.6%; 2.6% on AVX2 | change | yes |
| Sums in factored form | 2.6 and 2.8%; sums are encoded 8 to 11% faster, and the update takes 3 to 5 ms more | change | yes |
| The projector learns from one row in 16 | 0.9 and 1.4% | change | from a width of 512 and 131,072 tokens per step |
| A message's energy is computed once instead of up to three times; the tables' backward pass prefetches | 0.7% together | same | yes |
| A norm scales one row while it sums the next | 23% of that kernel, 0.1%; nothing on AVX2 | same | yes |
| SwiGLU's sigmoids in a loop of their own, 16 rows at a time | 0.3% on AVX2, and 0.1% slower on AVX-512 | same | no |

**int8.** The forward code's relative squared error is only 1e-5 to 2e-4, and an int8 product adds about 1e-4, so I expected this to hurt. Evaluating a trained model of
width 256 with both products in int8 raised its loss from 2.6638 to 2.6651, or 0.05%. Validation keeps bf16, and so do the quantizers without axis weights.

**Factored sums.** Each microbatch used to multiply its gradients of `W [D P]` and `E^T W` with the bases. Now the update does that once. It has no version of the input's
codec, and fetching one would have changed the protocol, so microbatch 0 adds `D` to the sum with 15 bits. The total thus still determines the update. Expanding each
replica's sum instead would make the result depend on how the microbatches were shared. The factored rows of q, k and v have their energy in a few axes, so they get two more bits;
that is an estimate from their peak-to-mean ratio, not a measurement.

**The interval.** A fixed projector tied with a learned one in two of three studies (`codec-recipe.md`), and small runs learn from 8,192 rows per step. It has no loss run of its own.

## Result

| microbatch, paired on one Zen 5 core, one run | exact and plain | sampled | sampled, with all of the above |
| --- | --- | --- | --- |
| `fenmark`, first stage | 81.6 ms | 0.811 | **0.629** |
| Middle stage | 85.9 ms | 0.814 | **0.702** |
| Last stage | 126.8 ms | 0.726 | **0.679** |
| One 1.3B layer between two boundaries, six microbatches | | 1,487 ms | 0.786 of that |

A 1.3B stage has three layers and folds as much, so it should gain a third of that.

What is left of a middle stage's 60 ms, from its profile:

| part | ms | limit |
| --- | --- | --- |
| int8 products, 18.5 units | 26.5 | 1.4 to 1.5 ms per unit, so they run at the multipliers' limit |
| Attention | 15 |  |
| Quantizing rows and columns | 4.7 | Rows take 7.3 values per ns, against 7.7 in cache |
| The codec's row operations and entropy coding | 4.5 | No function has over 1.5% |
| Norms, SwiGLU, rotary, conversions and copies | 3.5 | |
| The folds' and anchors' row operations | 2 | |
| Rounding, hashing and adding the gradient | 2 | Adding moves 34 MB in 0.9 ms, which is the memory's bandwidth |
| bf16 and fp32 products of the codec | 1.3 | |

1.5x needs 57 ms. Not built: the gradient's rotation in int8 (0.3%, and 1% on AVX2, computed), and adding to the sum inside the product's task (at most 1%, and an error would have to undo it).

## Accuracy

Against PyTorch in fp64, at width 36, the mean error of a gradient in int8 rose from 1.6 to 1.8% (1.8 to 2.0% with QK-norm), and the largest, of a bias or a gain,
from 4.6 to 5.3%. In bf16 all stay within the plain path's 2%. Narrow anchors that only a stage's output uses start orthogonal to the subspace, so their
gradient is rounding noise on both paths. A test took that for an error of 102%.

The test allowed every folded gain and bias 6% for a while. It is back at 4%, except for two of its gradients, which it names. A value bias of 12 elements has 5.05% in
step 1. Its terms almost cancel, as a key bias's do, and release 0.3.1 has 4.59% for the same model and step without folding. A query gain of 20 elements has 4.09% in step 2.
Exact column sums for the biases were not built: by estimate they would leave 4.6%, since most of the error comes from the earlier products.

Validation loss after 1,000 steps at width 256, with 4 stages, 8,192 tokens per step, 8x, an interval of 2 and the exact backward pass. The folded runs have
factored sums and int8 activations. They are no worse, and the difference is about that between seeds.

| seed | plain | folded |
| --- | --- | --- |
| 1 | 2.4035 | 2.3994 |
| 2 | 2.4011 | 2.3963 |

With over 4,096 microbatches, a decoder's values could exceed the range of a term, which would have ended the run as non-finite. The sum now holds `D / 16`.

## Sampling tokens: measured, and not built

The remaining products could skip tokens whose gradient is small, with probabilities proportional to its norm. This is the variance that a weight's gradient
would gain, relative to that of its tokens:

| tokens kept | 87.5% | 75% | 62.5% | 50% |
| --- | --- | --- | --- | --- |
| Feed-forward and `o_proj`, `fenmark` at a loss of 3.2 | 0 to 5% | 4 to 17% | 20 to 38% | 49 to 73% |
| The same, width 128 at a loss of 2.1 | 0 to 2% | 3 to 9% | 10 to 22% | 27 to 46% |
| `q_proj` and `v_proj`, both models | 0 to 1% | 1 to 6% | 2 to 16% | 5 to 36% |

Keeping 75% would save an estimated 2 to 3.4% of a microbatch. Doubling the variance cost 0.5% of loss after 50 steps, so this would cost about as much as it
saves, and seeds differ by more than that. Two tokens per row of the weight gradient (5 to 7% of the time) failed for the same reason.
