# L8: The gradient's noise grows until its sum overflows

**Found by** an independent model's test.

**How it showed.** 24 stages at ratio 16 stopped as "diverged" with a learning rate of 0.

**Cause.** Dither is unbiased, so a boundary with a relative squared error e multiplies the gradient's squared norm by 1 + e.
This is e at boundary 4 of 8 stages of width 128, in the first and the fifth report of one run each:

| `backward_bits` | 0.25 | 0.35 | 0.5 | 0.75 | 1 | 1.5 |
| --- | --- | --- | --- | --- | --- | --- |
| Standard model | 16, failed | 11, 36 | 8.9, 18 | 5.0, 4.4 | 1.6, 1.2 | 0.36, 0.12 |
| Subspace | 7.1, 7.2 | 5.1, 5.1 | 3.4, 3.3 | 1.5, 1.3 | 0.66, 0.53 | 0.19, 0.11 |

**Fix.** 1 + e is estimated as 2.5 / bits^2 at full rank, and 1.7 / bits below it. A new run is refused if the norm grows by more than
2^12 over all boundaries, and so is a fork that is also worse than its parent. Stored runs resume. The fit is from one width, and
covers only the `transform` quantizer.

**Test.** `test_unbounded_gradient_noise_is_refused_for_runs_and_forks` and `test_low_bit_gradients_do_not_diverge_at_learning_rate_zero`.
