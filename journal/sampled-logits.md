# Sampling the gradient of the logits

**Problem.** The head has three products of `vocab_size x hidden_size` per token. Two of them multiply the logits' gradient, `softmax - onehot`, which
is one large value, a few moderate ones and thousands of tiny ones. Dropping the tiny ones is biased: they have one sign, and `int8-products.md` found an
error of 0.39 in the input gradient from rounding them away.

**Design.** Elements of at least a threshold stay exact. A smaller one becomes the threshold with the probability that keeps its mean. The row is then a
list of (index, value). The input gradient adds bf16 rows of the weight, and the weight's gradient adds bf16 rows of the normalized input, through the transposed list.
The gradient is no longer quantized to int8, and the weight is not packed for the backward product.

| choice | options | why |
| --- | --- | --- |
| The threshold | A constant 1/64, as in the prototype: 18 to 36 of 4,096 entries remained, and the variance of that gradient grew by 0.5%. **1/64 of the probability outside the target** | With a constant, a confident prediction has a gradient of norm `m` and a variance of `m / 64`, so the relative noise has no bound as the loss falls. The relative threshold bounds each token's variance by 1/64 of its squared norm. It keeps more entries of easy tokens |
| The draws | Independent. **Systematic, in 16 strata** | The count is at most 81 instead of random, so the memory estimate is exact and nothing reallocates. It takes five vector operations, as a comparison with random limits does. A running sum in 32-bit fixed point flips its sign bit at each selection, and `CVTTPS2DQ` saturates at exactly 1 |
| The random bits | The row's maximum and total, as in the prototype. **The microbatch's stream** | Equal rows would repeat their errors, and no test could average draws |
| Flat probabilities | A dense path for early steps. **None** | They are the worst case, with 65 entries, and it is still faster (below) |
| Small vocabularies | **Dense below 1,024** | By the figures below, two dense products of 1,024 columns cost about as much as 65 sparse rows in each direction. Not measured at that size |

The probability outside the target is `total - target`, which cancels when the target has nearly everything. The sum can lose `vocab_size / 16` roundings, so
that bound is added. Without it, the entries could exceed their capacity.

## Speed

A stage with only the head and its input codec, one microbatch of 2,048 tokens, on one Zen 5 core of a loaded machine. The ratio is paired CPU time against `"exact"` (`compare_tasks.py`).

| width, vocabulary | weights | exact, ms | forward | weight gradient | whole microbatch |
| --- | --- | --- | --- | --- | --- |
| 512, 4,096 | Initial, so flat | 57 | 0.69 | 0.42 | 0.65 |
| 512, 4,096 | After 80 steps | 44 | 0.63 | 0.27 | **0.56** |
| 512, 4,096, AVX2 | Initial | 155 | 0.58 | 0.12 | 0.46 |
| 128, 4,096 | Initial | 16 | 0.71 | 0.39 | 0.69 |
| 2,048, 32,000 | Initial | 1,300 | 0.52 | 0.17 | **0.40** |
| 256, 131,072 | Initial | 904 | 0.43 | 0.18 | 0.37 |

At width 512, the kept gradient shrinks from 8.9 to 1.3 MB per microbatch, and at a vocabulary of 32,000 from 70 MB. The bf16 rows take one more byte per weight than the int8 copy did.

## The roofline of what remains

The exact forward product is 4.3 G multiply-adds at width 512, and 134 G in the 1.3B job. The tile loop ran at about 340 G per second here, which is 12.6 and 395 ms.
The forward tasks, with the codec, the softmax and the sparse input gradient, take 17.6 and 423 ms. So the 1.3B head's forward pass is at 93% of its multipliers' rate.
In the profile of the flat case at width 512, the product is 30%, the sparse rows 15%, and the softmax with sampling 7%. The sparse rows move 39 GB/s, from L3.

| attempt | result |
| --- | --- |
| Padding the logits' stride, which is a power of two | 1% of the head's forward pass, at both vocabularies. Dropped |
| Multiplying by the gain with `std::ranges::transform` | Not vectorized, and 3.5% of the profile. It is a kernel now |
| Strips of 64 columns that stay in L2, for the sparse rows | Not built. It would save at most 3 ms in one of eight stages, and nothing at large vocabularies |
| The exponential in the product's panel sink, stored as bf16 | Not built. It would save about 1 ms, and the loss would differ from that of `"exact"` |

## Tests

`test_sampled_backward.py` feeds one sequence to all 128 microbatches of a step, so the step's sum is the mean of 128 draws through the real pipeline.
One draw differs from PyTorch's gradient by up to 48%, and the mean by a tenth of that, as it should without bias. The regression slopes of the matrices are within 0.6% of 1.
With the small entries scaled by 0.9, the four cases that were run failed, as did seven of the kernel's.
