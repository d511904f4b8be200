# Delaying the update by one step

## Problem

With synchronous updates every step fills and drains the pipeline, then waits for replica sums and the
optimizer. `training.update_delay = 1` computes step n with the weights and codecs after step n - 2,
so consecutive steps overlap.

## Design

The delay is part of the run's definition, so a step stays a pure function. State n holds the weights
after steps n and n - 1, and can compute steps n + 1 and n + 2 with the same result as any other state
that can. Consecutive states share the packed copy of the weights that they have in common.

The weights move by `2 u[n] - u[n-1]` instead of the update `u[n]`: they run one update ahead, as an
estimate of the update that is still in flight. The previous weights and the previous update double
the size of a Muon tensor's state.

## Loss

Validation loss after 400 steps of 16 x 256 tokens, uncompressed, hidden size 128, 4 stages of one
layer, with the default learning rate for both:

| | seed 1 | seed 2 |
| --- | --- | --- |
| synchronous | 3.4059 | 3.4614 |
| delayed | 3.4480 (+1.2%) | 3.4739 (+0.4%) |

That is a large share of the 3% that compression may cost, so the delay is off by default.
