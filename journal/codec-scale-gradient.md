# The gradient of the quantizer's step size

## Problem

The first transform coder used the usual straight-through gradient: the backward pass treats the
quantizer as the identity. At 8x it was fine. At 32x validation loss was 18% above uncompressed,
although the squared error per boundary was only 6 to 10% of the variance.

All figures but the last table are from a PyTorch prototype on CPUs, not from farpipe: hidden size
256, 8 stages, steps of 16 x 256 tokens, learning rate 0.02, one seed, a fixed projector of rank 64,
anchors as first designed, about 1.7 bits per value as estimated from the symbols' entropy.

| 240 steps | validation loss | forward error / variance |
| --- | --- | --- |
| uncompressed | 3.941 | |
| projection only | 4.079 | |
| 32x, gradients dithered | 4.661 | 0.06 to 0.07 |
| 32x, gradients rounded to nearest | 4.715 | 0.02 |
| 32x, error weighted by the other direction's covariance | 4.614 | 0.06 to 0.07 |

The wrong guess was the backward direction, because fixed 2-bit codes had hurt gradients most in an
earlier study. The second 32x row gave the hint: the smallest relative error came with the worst loss,
so the activations themselves had changed.

## Cause

The step size follows the message's scale, to meet the byte budget. To the straight-through gradient
the noise is a constant, and the next RMSNorm rewards a larger signal against it. The weights enlarge
the signal, the step grows with it, and nothing is gained, so the push never ends. The growing stream
then outweighs the anchors and the later blocks' outputs.

| 100 steps | validation loss | deviation of Z at boundaries 0, 3, 6 |
| --- | --- | --- |
| projection only | 4.684 | |
| backward quantized only | 4.714 | |
| forward quantized only | 5.036 | 5.7, 12.1, 15.7 |
| both | 5.062 | 5.3, 11.2, 14.6 |
| both, forward dithered | 5.185 | 7.6, 24.2, 34.4 |
| both, with the term below, direction `Z` | 4.931 | 2.1, 2.5, 3.4 |
| both, with the term, direction `Z / variance` | 4.920 | 2.2, 2.7, 3.6 |
| the same, forward dithered | 4.959 | 2.1, 2.8, 4.0 |

## Decision

The noise `N = decoded - Z` is proportional to the step, which gives the missing term:

    dZ += <dZ, N> * d log(step) / dZ

The sender has `N` and receives `dZ`, so the term costs no traffic. It is on for every quantizer.

If the step followed the message's energy, the direction would be `Z`. An entropy coder's step follows
the sum of the logarithms of the variances, which gives `Z / variance`. That direction also pays the
model for concentrating its variance in fewer axes, and it measured better in both implementations:

| farpipe, hidden size 256, 250 steps of 8,192 tokens, rank 64, 1.7 bits | validation loss |
| --- | --- |
| uncompressed | 3.304 |
| direction `Z` | 3.329 |
| direction `Z / variance` | 3.318 |

These tables also settle the rounding: nearest for activations, subtractive dither for gradients.
