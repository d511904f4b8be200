# Error diffusion for a standard model's gradients

## Problem

At 8x a standard model sends under 2 bits per gradient value. The gradients are nearly white, so the principal axes save little, and each
boundary adds noise of about a tenth of their energy. After seven boundaries the first stage's gradient has more noise than signal.
AdamW was at +4.2% on `fenmark` (400 steps), and a vocabulary of 32k at +4.5% (width 128, 16 x 1,024 tokens per step).

## Idea

A weight's gradient is the sum over rows of input x gradient. Rows with similar inputs may therefore trade errors at no cost. The forward
predictor already knows which rows are similar: the same token, the longest repeated context, and neighbours. `RowPredictor::DiffuseErrors` is its
transpose with fixed weights. The errors of dithered rounding have zero mean, so the gradient stays unbiased, and the decoder is unchanged.

The plain squared error rises (0.036 to 0.042 at 2 bits on the tests' data, 0.15 per boundary in a narrow run), and the error of each token's sum falls by more than half.

## Measurements

Of the prototype, which has the same arithmetic; one seed each.

| run | without | with |
| --- | --- | --- |
| `fenmark`, Muon, 400 steps; on from step 200 | +1.9% | +1.6% |
| Width 128, AdamW, 1,200 steps | | 0.4 to 2.9 points lower |
| Width 128, vocabulary of 32k; with a large batch's share of synchronization too | +4.5% | +3.1% |

`codec-adamw.md` and `codec-vocabulary.md` have the final runs.

The prototype made eleven passes over each row, twice per message. Three steps of `fenmark` as a standard model took 256, 292 and 280 s of CPU time with it, and 242, 261 and 270 s
without, alternating on a noisy Zen 5 machine. With fused passes and the same digests, the functions that it affects have 4.8% of a profile against 3.7% (Zen 4, bf16).

It is off for the subspace method, whose gradients have 5 bits at 8x. At 32x and 64x even biased rounding of those gradients made no difference
(`codec-standard-model.md`), so there is nothing to gain, and the two sequential passes would slow the main job.

## Other leads

| lead | result |
| --- | --- |
| Subtracting the initial embedding, which both ends compute from the seed | Width 128, AdamW at 0.004, step 800, three seeds: 2.954, 2.978, 3.274 against 2.920, 2.988, 3.535. That is the scatter of the steep phase, and the forward error fell by only a sixth. I expected much more, because AdamW's embedding hardly moves. Not kept |
| Rounding small gradients to nearest with a fitted offset, instead of dither | Prototype only; not kept |
| More bits late in training or at later boundaries, learned predictors, per-token step sizes | No gain; 0.5 dB at most, offline |
| Trellis coding | Not built. About 1 dB, or a fifth of the gap, for a sequential search in every row |
| More bits while induction heads form | Not built. The ratio would no longer hold in each step, and the links are sized for it |
