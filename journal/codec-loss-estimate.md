# The estimate of the loss gap

## Problem

`plan` summed one constant per boundary, from bf16 runs at an eighth of `fenmark`'s batch. It predicted 4.3% for every standard model, of which the measured
ones range from 1 to 4.3%, and 7.4% for 32x everywhere, which had 3.3%. A start-of-run notice needs an estimate that is on the right side of 3%.

## Model

A standard model's gap follows the bits that the versions leave for the values. Each bit divides the noise by 4, and the gap with it:

| run | forward bits | measured | factor `4^(1.85 - bits)` |
| --- | --- | --- | --- |
| Width 512, Muon, 64 x 2,048 tokens, no diffusion | about 1.85 | +1.9% | 1 |
| The same with 16 x 1,024 tokens | about 1.35 | +4.3% | 2 |
| SmolLM2-135M, 50 steps | 1.75 | +1.0% | 1.15 |
| The same with 8,192 tokens per step | 0.68 | +4.3% | 5 |

It fails for 16x at two boundaries (+4.6% against a predicted 2%), probably because dither is expensive below 1 bit. So there is no estimate above 8x, and
the notice says that the settings are not covered. The constant depends on the start, and on whether the width is below 256. The optimizer made no consistent difference.

For subspaces, a sum was wrong: 32x costs 1.8% at two boundaries and 3.3% at seven. The boundaries share their initial subspace, so what the first one removes
the others cannot remove again. The root of the sum of squares gives 1.8 x sqrt(3.5) = 3.4. The small cost at 8x stays additive.

The estimate moved from the planner to the configuration, because `train`, `launch` and `worker` print the notice and the planner depends on them.

## Where it is wrong

For trained weights the constant was 0.9%, which gave SmolLM2 no notice at 1.25 bits, where it lost 3.0%. At 1.35% the estimates for 0.68, 1.25 and
1.75 bits are 6.8, 3.1 and 1.6%, against [8, 3.0 and 1.1%](trained-weights.md).
AdamW on `fenmark` is at +5.5% after 400 steps and +1.5% after 800, so runs of under 800 steps have their own constant. Nothing between was measured.
