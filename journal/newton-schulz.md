# A faster Newton-Schulz iteration

## Problem

The update of a stage of `configs/fenmark-1300m.toml` took 16 s on 8 Zen 3 threads, and Newton-Schulz was 84% of it. An iteration on a matrix of
n by a n has three products, of a/2, 1/2 and a times n^3 multiply-adds, since [only the upper tiles](stage-update.md#newton-schulz) of the two
symmetric ones were computed already. A layer has four matrices with a = 1 and three with a = 2.75, so five iterations were 1.9 trillion operations in bf16.

## Options

The inputs are real Nesterov directions: of step 50 at width 512, and of step 4 at width 2048. Their largest singular value is 0.5 to 0.6 of
the Frobenius norm, and their median 0.001 to 0.02. "Cosine" is that between the result and the exact polar factor. The loss is the validation loss
of two layers of width 256 in two stages at 8x, after 200 steps of 4,096 tokens, for three seeds.

| variant | cosine: 512 x 512; 1408 x 512; 2048 x 2048; 5632 x 2048 | loss | gain by itself | kept |
| --- | --- | --- | --- | --- |
| Version 1 | 0.924; 0.987; 0.822; 0.894 | 4.0997, 4.0974, 4.0971 | | |
| Four minimax quintics, in bf16 | 0.920; 0.988; 0.817; 0.901 | 4.0944, 4.0989, 4.0987 | 20% of the operations | yes |
| The same in int8 | 0.920; 0.986; 0.817; 0.901 | 4.0957, 4.0997, 4.0982 | 2.1x at 2048, 1.7x at 512 | **yes** |
| That, normalized by the Frobenius norm only | -; 0.986; 0.765; 0.840 | not run | None: the Schatten norm is free | no |
| That, with balanced channels | 0.920; 0.986 | not run | One more pass, and no effect | no |
| Three quintics | 0.801; 0.971; 0.682; 0.772 | 4.0973, 4.1026, 4.1086 | 25% | no |
| Iterations 1 and 2 on the Gram matrix, if a >= 2 | -; 0.986; -; 0.901 | **4.66, 6.22, 4.90** | 14% of a tall matrix's operations | no |
| Also iterations 3 and 4 | -; 0.962; -; 0.896 | not run | 28% | no |
| Iterations 1 to 3 on the Gram matrix | -; 0.128; -; 0.552 | not run | 28% | no |

- **Coefficients.** Each polynomial is the best quintic for the range that the one before leaves, which is the idea of Polar Express.
  `benchmarks/derive_newton_schulz.py` derives ours, with margins for int8. Their slope at zero is 278, where version 1 has 485. The first iteration has
  the square of the Gram matrix, whose norm is the fourth power of the Schatten 8-norm. Dividing by that norm gains the missing factor of 1.7.
- **int8** costs almost nothing, because the linear term stays in fp32, and each rounding error is multiplied by the other factor. So it lies
  along the large singular vectors, and turns them by about 1%, instead of burying the small ones.
- **Three iterations** lost 0.1% at width 256, within twice the seeds' spread, but their cosine falls with the width, where the loss was not measured.
- **The Gram matrix** was the wrong guess. On four real tall matrices, two iterations on it were as good as the plain ones, and would have been accepted.
  But its rounding errors are amplified by the square of the polynomial, and take the largest singular values past the next polynomial's range.
  Four of 13 families of structured matrices had singular values of 126 to 213,000, and all three training runs were ruined. In bf16 it would be more
  accurate but slower than the plain iteration in int8, so that was not tried. The code of all variants is `patches/newton-schulz-variants.patch`.
- **Symmetric products** were there already. In int8 the two triangles are no longer equal, so the block size is part of the result.

## Stability

The largest singular value, by 12 power iterations, was at most 1.2 for 3,000 random matrices of rank 1 to 8 with a side of 256, whose factors were normal, signs,
one-hot, log-normal or nearly constant. It was at most 1.168 for all 1,400 matrices of a run of 100 steps. None diverged. A result whose Frobenius norm
is too large is still replaced by that of version 1, which also handles overflows. That check misses a single value below about the square root of n.

Matrices with a side below 256 keep version 1. Their products average fewer errors, they cost little, and the loss estimates of narrow models were
measured with it. The projectors keep it too. The result is rounded to bf16 after the runs above, which halves what replicas exchange.

## Result

At width 512 with an intermediate size of 1,408, two layers in two stages at 8x had these validation losses after 250 steps of 8,192 tokens, for two seeds:
3.5652 and 3.5892 with version 1, and 3.5759 and 3.5933 with version 2. That is 0.30 and 0.11% more, where width 256 showed no difference. The seeds differ by 0.7%,
so two pairs do not show whether it is real. A tall matrix's update is up to 5% larger than in version 1, which could be the cause. No loss was measured at width 2048.

CPU time in ms on one loaded Zen 5 core, the median of three alternating runs. AVX2 includes the [short sums](short-sums.md).

| matrix | AVX-512: version 1; 2 | AVX2: version 1; 2 |
| --- | --- | --- |
| 512 x 512 | 10; 6 | 44; 17 |
| 2048 x 2048 | 635; 312 | 2,571; 743 |
| 5632 x 2048 | 1,651; 655 | 5,806; 1,545 |

The tall matrix takes 325 billion operations. With AVX-512, its products are 70% of the time, transposes 9% and quantization 10%; with AVX2 the products are 83%.
Quantizing a transposed factor without transposing its fp32 values would save about 7%, which is under 0.5% of a step, and was not built. Polynomials of
degree 9 would have a slope of about 450 after three iterations, for 6 to 17% fewer operations; they cancel more, and were not tried.
