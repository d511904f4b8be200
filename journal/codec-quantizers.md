# Which quantizer, and what each part of it gains

## Problem

Fixed 2-bit codes lose 10% at 32x, and in early trials forward quantization cost far more loss than backward. So the
goal was the least forward error per byte, at a CPU cost that a one-core worker can carry.

"Recorded" data below are projected messages from a `farpipe train` run: 8 stages, hidden size 256, rank 64,
`transform` at 1.7 bits (without prediction), 1,024 tokens per message, steps 100 to 250. Errors are relative
squared errors, as geometric means over the 7 boundaries. Times are from shared Zen 5 cores under load.

## The rivals at equal bytes

Recorded messages of step 250; codebooks trained on earlier steps.

| bytes per message | direction | `scalar` | `rvq` | `transform_rvq` | `transform` |
| --- | --- | --- | --- | --- | --- |
| 18,432 (2 bits) | forward | 0.119 | 0.0115 | 0.0068 | **0.0015** |
| 34,816 (4 bits) | forward | 0.0107 | 0.0015 | 0.0011 | **0.00009** |
| 18,432 | backward | 0.130 | 0.150 | 0.137 | **0.067** |
| 34,816 | backward | 0.0108 | 0.0159 | 0.0153 | **0.0036** |

The forward rows are unfair to `scalar`, the only one that does not remove the mean: the recording model was
trained with a free mean, and most of its energy had moved there. On synthetic data with a small mean
(`tests/codec/quantizer_test.cc`) the four give 0.115, 0.091, 0.064 and 0.042 at 2 bits plus side information.

Vector quantization loses for two reasons. A greedy level of 8 dimensions removes 4.8 dB per bit instead of 6, so
it falls behind even the scalar code at 4 bits. And a fixed-length code cannot move bits between tokens, whose
gradient norms differ by octaves. It is also the slowest: its search takes 2.5 ms per level and message at rank 192.

## Inside `transform`

Forward error on recorded messages of steps 150 and 250, with the real coder:

| change | 0.8 bits | 1.7 bits | 3.8 bits |
| --- | --- | --- | --- |
| Column means, round to nearest | 0.0201 | 0.00632 | 0.00032 |
| Prediction from earlier rows instead of means | 0.0141 | 0.00356 | 0.00016 |
| and a dead zone | 0.0135 | 0.00326 | 0.00016 |
| and narrower contexts to match it (**default**) | 0.0118 | 0.00312 | 0.00016 |

**Prediction** was the surprise. I expected the anchors to have removed everything that depends on the token, and
neighbouring rows to be the correlated ones. Both guesses were wrong. Bits saved per value at step 150, by open-loop
regression, from the first boundary to the last:

| predictor | bits saved |
| --- | --- |
| The previous row | 0.08 to 0.11 |
| A moving average of recent rows | 0.13 to 0.21 |
| The last row with the same token | 1.26 to 0.33 |
| The mean of earlier rows with the same token | 0.84 to 0.41 |
| All of them, and the last row with the same two tokens | 1.19 to 0.52 |

Weights per column instead of per message gained 2 to 5% more, and were left out. The same predictor on gradients,
keyed by the target token, saved 0.04 to 0.17 bits in four of five messages and 0.7 in the other; it was left out
as too small for its CPU time.

An orthonormal Haar transform over the rows of each token would need no closed loop and should do better at low
rates. It was rejected unbuilt: once differences round to zero, a row is reconstructed from later rows, which know
the next token. The validation loss would improve by cheating.

**Loss**, on the same small model (250 steps of 8,192 tokens, one seed; uncompressed 3.3042):

| rank, bits | variant | validation loss |
| --- | --- | --- |
| 64, 1.7 | No prediction; step gradient along the centered values | 3.3289 (+0.75%) |
| 64, 1.7 | No prediction; step gradient along the entropy's gradient | 3.3177 (+0.41%) |
| 64, 1.7 | The same with prediction and dead zone (**default**) | 3.3120 (+0.24%) |
| 64, 1.5 | `transform_rvq`, with 4% fewer bytes | 3.3926 (+2.68%) |
| 32, 1.6 | No prediction | 3.3437 (+1.20%) |
| 32, 1.6 | Prediction and dead zone | 3.3403 (+1.09%) |
| 32, 6 forward and 1.6 backward | The same | 3.3332 (+0.88%) |
| 32, 1.6 forward and 6 backward | The same | 3.3207 (+0.50%) |

Halving the forward error bought only 0.1 to 0.2% of loss, which one seed cannot separate from noise. The last two rows
show why: by then the backward direction cost more (0.6%) than the forward one (0.2%). Further work belongs there.

**Trellis-coded quantization** (4 states) was simulated on Gaussian values, and not built. Distance from the
rate-distortion bound, in bits per value at equal slope:

| deviation / step | nearest | dead zone | trellis |
| --- | --- | --- | --- |
| 0.28 | 0.31 | 0.00 | 0.00 |
| 0.48 | 0.45 | 0.24 | 0.17 |
| 1.1 | 0.30 | 0.26 | 0.13 |
| 4.5 | 0.26 | 0.26 | 0.10 |

Its 0.1 to 0.15 bit is a third of what prediction gives, and a trellis along the rows cannot be combined with a
closed loop along the rows. One along the columns could.

**Dither** on gradients raises their squared error (0.029 to 0.035 at 2 bits, 0.28 to 1.7 at 0.5 bits, synthetic) but
removes the bias, which is what training needs. Below about 1 bit it becomes expensive.

**Rate control.** The scale model predicts the size at any step without touching the data. Coding 256 rows corrects
the prediction, and messages then fill 99.2 to 99.4% of the budget. One that overshoots is coded again, so the budget is a
guarantee.

**Step gradient, clipped.** With a single nonzero value, the term for the step's dependence made the gradient's norm
up to 26 times too large, and 300 times with rows of very unequal scale. It is now limited to the gradient's norm.

## CPU time

| change | codec time per microbatch, rank 256 |
| --- | --- |
| Scalar rANS, 8 interleaved states, no branches | 28.0 ms |
| 16 states in SIMD, with gathers | 24.6 ms |

I had estimated 3 cycles per value for the scalar coder; it took 28 instructions and about 3 ns. Prediction added about
2 ms, and the default rank then fell to 192.

What remains is mostly the four fp32 products with the projector: 1.6 GFLOP per microbatch at rank 192, 8 ms at a core's
peak, plus 2 ms for the two bf16 terms of its gradient. One `fenmark` step of `farpipe train` on one thread took 120, 120 and 118 s of user time
uncompressed, 135, 138 and 137 s at 8x, and 130, 135 and 132 s at 32x (run side by side, anchors included). The codec is 13% and 10%
of the work, and misses the target of 10% for codec, hashing, saving and TLS together.
bf16 operands would halve the 8 ms, and a sample of rows would remove most of the 2 ms. Neither was taken, because the
design fixes fp32 for applying the projector, and the exact formula for its gradient.

## Backward bits that the forward budget capped

When the transport reserve rose from 0.2% to 2%, `transform_rvq`'s backward error in the codec benchmark went from 0.0027 at 5.08 bits to 0.0232 at 5.00.
The first suspects were the number of codebook levels, which falls from 8 to 7 there, and the level that learns in the last step. But with `bits = 5` set
explicitly, the error was 0.0029 and steady. The benchmark printed only the forward bits: the backward direction had 3.

The layout fitted the forward bits first, with the backward bits at their minimum. Each further backward bit adds a level of codebooks to the version, and
versions travel forward, where the budget was already spent. So the backward bits stopped wherever the remainder happened to run out. Both RVQ quantizers were affected,
most at small batches; at half width and 32x, gradients got 1 bit, and `rvq`'s validation loss at step 100 was 4.70 instead of 3.69.

Now both directions rise together first, and then each alone. Fitting the backward direction first was the one-line alternative, but its codebooks could then take
the forward direction's bits in the same way. Of 750 layouts over five quantizers, six widths, six ratios and six batch sizes, 148 changed, all with RVQ. At `fenmark`'s
shape only `transform_rvq` at 8x did.

The two half-width runs at 32x were repeated with the fix, one seed each. The earlier ones predate the larger reserve, and had escaped the worst of the bug:

| quantizer | earlier: rank, forward and backward bits | gap | now | gap |
| --- | --- | --- | --- | --- |
| `rvq` | 40, 2, 2.6 | +7.0% | 32, 2.5, 3 | +5.7% |
| `transform_rvq` | 40, 2, 2 | +7.2% | 32, 2.5, 3 | +4.4% |

`transform` is at +1.2% there, so it stays the default.
