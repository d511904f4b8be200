# Delaying only the microbatches that fill the bubble

**Problem.** The machines of `fenmark` wait for a quarter to a third of a step, mostly while the pipeline fills and drains. `update_delay = 1` removes that wait,
but costs 7% of loss ([speed-trade-offs.md](speed-trade-offs.md)). About 0.5% was left below the target of 2.2% above exact, uncompressed bf16.

## Design

With `training.delayed_microbatches = K`, the first `k_s = ceil(K (1 - s / (S - 1))^2)` microbatches of a step use, in stage s, weights that lack the last update. The forward and
the backward pass use the same ones. The codecs lag by a whole step, so both sides of a boundary agree. All of this is in the definition, so a step stays a pure function.

- A delayed microbatch sees Muon's matrices as they were, and AdamW's tensors moved by their last update once more. The real weights follow the plain update.
- With a delayed share f, only 1 - f of the gradient responds to the last update. Nesterov's direction `g + m * moment` has the newest gradient with the weight 1 + m, and that term
  damps oscillations. So the stage uses `((1 + m) / (1 - f) - m) g + m * moment`, which restores the weight of the responding part. It is Nesterov's for f = 0, and f counts up to a half.
- A folded sum is a gradient of `weight * gain` at two points. The current factors split all of it. Against the unfolded gradient, that changes the tiny model's gain gradient by 3%.
- A state must compute its next step alone, so it stores the delayed weights: 3 instead of 2 arrays for Muon, 5 instead of 3 for AdamW, and nothing more in the last stage.
  Storing them in bf16 was not built: the packing and the anchors' lookup read fp32.

The setting first qualified `update_delay = 1`, with 0 for "all". Setting it to 0 to turn it off would then have cost 7%, so the two now exclude each other.

## Screening

The proxy has width 128, 8 stages, 400 steps of 16 microbatches of 4 x 256 tokens, the exact backward pass and no folds, and takes 8 minutes on one core. K is given
as a share of 64. Each figure is the change of the final validation loss against the synchronous run of the same seed and rate, and a cell lists seeds 1, 2 and 3.
A seed's figure is uncertain by about 0.3%. [The patch](patches/delayed-microbatches-variants.patch) has the variants, for the commit that added the setting.
The proxy's quadratic shape rounds to the nearest count, because rounding up would overstate the shares of 16 microbatches.

| shape, K | variant | rate 0.02 | rate 0.04 |
| --- | --- | --- | --- |
| All | `update_delay = 1` | +7.12 | |
| None | Only the codecs' delay | +0.18 | +0.11 at step 200 |
| Linear, 12 | Plain | +0.43 | |
| Linear, 24 | Plain | +1.16, +0.36, +0.62 | +0.47 |
| Linear, 32 | Plain | +2.10 | |
| Linear, 24 | All tensors predicted | +0.54, +0.50, +0.40 | **+3.13** |
| Linear, 32 | All tensors predicted | +0.75 | |
| Quadratic, 24 | All tensors predicted | -0.34, +0.24, +0.22 | |
| Quadratic, 32 | All tensors predicted | -0.13, +0.49, +0.46 | +1.10, +1.29 |
| Quadratic, 48 | All tensors predicted | +0.64, +1.64 | |
| Linear, 24 | AdamW's tensors predicted | | +0.41 |
| Linear, 24 | The same, Nesterov weight 3 (2.5 at 0.04) in all stages | +0.15, +0.96 | -0.11 |
| Linear, 24 | Plain, Nesterov weight 3 | +0.52, +1.01, +0.64 | |
| Linear, 24 | All tensors predicted, Nesterov weight 3 | +0.41, +2.81, +1.03 | |
| Linear, 24 | All tensors predicted, momentum 0.9 | +0.77, +1.74 | |
| Synchronous | Nesterov weight 3 | +0.22, +1.10, +0.24 | |
| Synchronous | Momentum 0.9 | +0.35, +0.36 | |
| Quadratic, 32 | AdamW's tensors predicted | | +0.57 |
| **Quadratic, 32** | **The same, Nesterov weight by the formula** | **-0.42, +0.52, +0.34** | **-0.65, +0.69, +0.62** |
| Quadratic, 32 | The same, twice the correction | -0.76, +0.75, +0.33 | -0.20 |
| Quadratic, 48 | AdamW's tensors predicted, Nesterov weight by the formula | +0.04, +0.91, +0.68 | |
| Quadratic, 48 | The same, twice the correction | -0.24, +0.82, +0.48 | |

The formula was chosen after seed 1 had been seen at both rates. A larger Nesterov weight alone does not lower the synchronous proxy's final loss, although it leads by 0.6% at step 100.

These were stopped early. The figures are at step 100 of seed 1, where linear 24 has +0.41 plain and +0.21 with all tensors predicted.

| variant | change |
| --- | --- |
| 16 in every stage | +0.67 |
| No delay during the warm-up | +0.37 |
| Prediction by -0.5 or 0.5 times the last update | +0.51, +0.31 |
| Prediction by 1.5 or 2 times the last update | +0.64, +0.58 at step 200 |
| Prediction by a moving average of the updates | +0.32 |
| Delayed microbatches weighted down to 0.3 | +0.80 |

Predicting by the orthogonalized momentum was not tried: it doubles the Newton-Schulz iterations. The quadratic shape came from the simulator, where it was as fast as the linear
one with fewer delayed microbatches. A model that replays real traces later found the two equally fast at the same mean.

## The wrong guess

At the rate 0.02, predicting every tensor halved the proxy's cost, so that variant went to full size first. But the proxy's small batches are dominated by noise, and its updates mostly repeat.
With a higher rate or a larger batch, Muon oscillates, and repeating the last update doubles the error in those directions. Half width (`half_seed1`, synchronous 2.4391) ended at +0.86%,
and was 1.35% behind at step 300. At full size, its training loss in steps 76 to 90 was 0.98% behind, against 0.71% for plain linear 24. The proxy at 0.04 shows the same order, and should have been the screen.
With the final arithmetic, half width ends at +0.49%.

## Full size

`configs/fenmark.toml`, seed 1, on machines with 8 Zen 5 cores. The binaries were prototypes; the committed code gave the prototype's losses in a check of four steps.
All shapes are quadratic. A dash marks a run that was stopped.

| validation loss at step | 100 | 200 | 300 | 350 | 400 | against exact bf16 |
| --- | --- | --- | --- | --- | --- | --- |
| Exact, uncompressed bf16 | 3.4004 | 2.3707 | 1.9491 | 1.8687 | 1.8271 | |
| Synchronous | 3.4205 | 2.3253 | 1.9603 | 1.8821 | 1.8422 | +0.83% |
| K = 24 | 3.4206 | 2.3181 | 1.9583 | - | - | |
| **K = 32** | 3.4297 | 2.3394 | 1.9631 | 1.8860 | **1.8467** | **+1.07%** |
| K = 32, twice the correction | 3.4091 | 2.3187 | 1.9606 | 1.8840 | 1.8456 | +1.01% |
| K = 48 | 3.4372 | 2.3590 | 1.9701 | 1.8929 | 1.8540 | +1.47% |
| K = 32, all tensors predicted, no correction | 3.4559 | 2.3793 | 1.9780 | 1.8984 | 1.8600 | +1.80% |
| Rate 0.04: synchronous, 7-bit products | 3.2620 | 2.1845 | 1.9176 | 1.8433 | 1.8016 | |
| Rate 0.04: K = 32 | 3.2444 | 2.1817 | 1.9132 | 1.8382 | - | |

So K = 32 costs 0.24%, and the loss estimate adds 0.3%. Twice the correction leads early and ends level, so the derived value stays. On 24 machines, steps get about 8% shorter, far
less than the 1.4x that the waiting time had suggested: jobs take longer when steps overlap, and an undelayed microbatch must still cross the pipeline between two updates.

Not measured: this delay together with 7-bit products (+0.05% alone), a second seed at full size, more than 400 steps, other stage counts, and a synchronous run at full size
with a larger Nesterov weight, which might gain some of what the correction gains.

## The default

Half of the microbatches, where a run is like the measured ones: a sampled backward pass, a subspace model from random weights, a width up to 576, at least 8 stages, a rate up to 0.04, and an
estimated gap of at most 2.2%. With more than 16 microbatches per stage, fill and drain are too small a part of a step to pay. The 1.3B job stays synchronous.
A fork to AdamW, a higher rate or too few microbatches drops the delay unless it sets it.

Testing `plan --max-loss-gap` with this default showed an older bug: when the configured placement was the faster one, `plan` kept it together with the configured training
settings, so the proposal sampled again and exceeded the limit.
