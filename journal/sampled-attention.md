# Sampling the backward pass of attention

## Problem

Attention's backward pass was a quarter of a `fenmark` microbatch, at [73% of its multipliers' limit](int8-attention-tiles.md). Only fewer operations could help.
Most weights are tiny, but dropping them is a bias, and [Muon amplifies biases](int8-attention.md).

## What to sample

| option | result |
| --- | --- |
| Skip tiles that are exactly zero | **Failed:** at most 5% are |
| Sample whole tiles | **Failed:** 3 to 6 times the variance of sampling queries |
| Skip forward rows of negligible mass | About 2% of a microbatch (estimated), but biased |
| **Sample the later queries of each square of 64 keys** | Chosen. A prototype saved 16 to 19% of a microbatch, and 6% of a 1.3B layer |

A square keeps its diagonal, and takes a later query with the probability min(1, 8 sqrt(mass x peak) |dO| / mean |dO|), at least 1/64. Mass and peak are the sum and the
largest of the query's weights in the square, and the forward pass stores their geometric mean in one byte. The probabilities are then raised until the sample fills whole
squares, and the draw is systematic. Any positive probabilities keep the estimate unbiased, so the importances may be coarse. The random bits, also those of the dither, come from
the seed, the step, the microbatch, the stage, the layer, the segment and the head.

The expected variance of independent draws before filling, relative to the squared norm of a head's gradient. Means over 22 heads of SmolLM2-135M at 2,048 tokens; the diagonals are 6% of the scores:

| probability | scores computed | keys | values | queries | queries, with centered keys |
| --- | --- | --- | --- | --- | --- |
| 4 sqrt(mass x peak) | 12.5% | 30% | 20% | 40% | 40% |
| 6 | 14.4% | 17% | 11% | 23% | 22% |
| **8** | 16.0% | 11% | 6% | 16% | 14% |
| 12 | 18.6% | 6% | 3% | 9% | 7% |
| 8, at least 1/256 | 15.4% | 11% | 7% | 16% | 14% |
| 5 mass | 19.4% | 6% | 2% | 10% | 7% |
| 10 times the weights' exact norm | 19.4% | 5% | 2% | 17% | 8% |
| From the true terms, which are unknown before the draw | 15.7% | 5% | 7% | 12% | 6% |

No cheap rule is clearly better at an equal cost, here or in a `fenmark` model after 500 small steps, so the prototype's rule stayed: its loss had been measured.
The kernel computes 19% of the squares of those heads, and its draws differ from the exact pass by 9% (keys), 6% (values) and 12% (queries). [The losses](../docs/benchmarks.md#sampled-backward-pass) decide the default.

**Centered keys.** A query's score gradients add up to zero, so a vector that all keys share adds nothing to its gradient. A sample does not add up to zero, and the shared vector
multiplies its error. The kernels therefore subtract the head's mean key. That gains little in the table, but a key bias as in Qwen2.5 would multiply the variance by about 1 + |bias|^2 / |rest|^2.
Subtracting each query's own weighted mean key was no better.

**Heads that change to bf16** were 5% of SmolLM2's and 19% of that `fenmark` model's. The prototype left them dense.

| option | verdict |
| --- | --- |
| Scores in bf16, and the other four products in int8 | Not built. The forward pass used other values, so a sharp head's score gradients would get an error that is fixed per token: a bias |
| Repeat the int8 prefix in bf16, as the exact pass does | Costs up to a whole forward pass |
| **Each query in the format of its forward pass** | Chosen. A sampled bf16 kernel takes the later queries, the int8 kernel the prefix, and their gradients are added |

## Speed

The prototype gathered queries into the exact kernel, which has them in the lanes: two transpositions per square, and a scatter of the gradients. The new kernel broadcasts them instead.
A head of 2,048 tokens from SmolLM2 on one loaded Zen 5 core, best times in ms. The head of 128 repeats the features. AVX2 is `FARPIPE_ISA=avx2`; no Zen 3 was measured.

| | forward | exact backward | sampled backward |
| --- | --- | --- | --- |
| 64 features, VNNI | 1.03 | 2.67 | 0.79 |
| 128, VNNI | 1.85 | 5.17 | 1.43 |
| 64, AVX2 | 3.34 | 8.79 | 2.03 |
| 128, AVX2 | 6.27 | 17.2 | 3.89 |
| 64, bf16 | 1.66 | 3.90 | 1.41 |
| 64, bf16 on AVX2 | 7.44 | 21.4 | 4.80 |

A middle stage of `fenmark` at step 25, with folded weights, takes 0.816 of its time with sampling, and 0.811 on AVX2 (`compare_tasks.py`). Filling the sampler adds 0.2 to 0.8% to its forward task.

| change | gain of the sampled pass by itself | kept |
| --- | --- | --- |
| Prefetching the gradient rows and the next operands | 4% at 128 features, none at 64 | yes |
| `std::copy_n` to gather bf16 rows; GCC 12's `std::ranges::copy` went element by element | 21% in bf16 | yes |
| [Keeping the int8 queries, keys and values](patches/attention-kept-int8-inputs.patch) | 5%, and 7% on AVX2, but the forward pass loses 1.3%: under 0.5% of a microbatch. It adds half to the memory of the three, which limits the 1.3B job | no |
| [Drawing with vector prefix sums](patches/attention-vector-selection.patch) | 1%; 7% slower on AVX2 | no |

[The tiles' journal](int8-attention-tiles.md#later-changes-that-keep-the-bits) has the changes that the forward pass shares.

**The roofline.** At 64 features with VNNI, the multipliers need 0.80 ms for the forward pass, which reaches 78% of that, and 0.36 ms for 19% of the backward pass, which reaches 46%.
The sampled pass's tiles take about 0.45 ms. The rest is linear in the length: 0.17 ms for eight Hadamard rotations with their quantizations, and 0.17 ms for gathering, rounding and drawing (profile).
Attention is now a fifth of a microbatch, and the forward pass is its larger part, so even the limit would gain only 7%.

**Memory.** The importances take 31 KB per head at 2,048 tokens. They grow with the square of the length: at 32,768 tokens they are half of a head's queries, keys, values and outputs at 64 features.

**Tests.** `sampled_attention_test.cc`, `stage_model_test.cc`, `test_sampled_backward.py` and the numerics fingerprint.
