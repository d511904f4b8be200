# AdamW within 3%

## Problem

AdamW from scratch trains a standard model. On `fenmark` it was at +4.2% after 400 steps at 0.002, its better rate (+0.5% at 0.001). Three narrow seeds gave +2.6, +2.0 and +18%
after 1,200 steps. The loss drops steeply when induction heads form, and compression moves that phase by an amount that varies with seed and rate.

## Width 128

2,400 steps of 16 x 1,024 tokens in bf16; final validation loss of seeds 1, 2 and 3.

| method | rate | losses | mean against the best baseline |
| --- | --- | --- | --- |
| Uncompressed | 0.004 | 2.2664, 2.2880, 2.3405 | |
| | 0.006 | 2.2564, 2.2609, 2.2503 | |
| | 0.009 | 2.3068, 2.3279, 2.3236 | |
| Standard model with error diffusion | 0.004 | 2.3154, 2.3168, 2.3927 | +3.8% |
| | 0.006 | 2.3564, 2.3078, 2.3369 | +3.5% |
| Subspace on coordinate axes, anchors at 5 times the rate | 0.004 | 2.2541, 2.2399, 2.2832 | +0.1% |
| The same with error diffusion | 0.004 | 2.2562, 2.2430, 2.2621 | -0.1% |

With each seed at its own best rate the standard model has +2.8%, which is selection and not a result. I expected longer runs to dilute the delay. After 4,800 steps at 0.006 the
seeds have +3.1%, +2.8%, +3.9%, a mean of +3.3%: at this width the noise itself costs about that much.

The subspace method had lost 10 to 13% with AdamW from a dense (DCT) basis. The likely reason is that AdamW's per-coordinate steps leave a dense subspace, while a gradient that is zero outside some coordinates
gives steps inside them. The basis and the anchors' rate were not separated here.

## Full size

`fenmark` at 0.002, 800 steps, validation loss every 100. Higher rates were not tried at this batch.

| method | losses |
| --- | --- |
| Uncompressed | 3.7355, 3.1528, 2.3879, 2.1367, 1.9891, 1.8944, 1.8261, 1.7846 |
| Standard model with error diffusion | 3.7397, 3.2322, 2.5761, 2.1915, 2.0244, 1.9229, 1.8533, 1.8111 |
| Subspace on coordinate axes, stopped after 600 | 3.7051, 3.2326, 2.9314, 2.5918, 2.1934, 2.0222 |

The standard model ends at +1.5%, and a run of 400 steps at +5.5%. The latter is no better than the +4.2% without diffusion, which was on another build of the corpus:
diffusion does not shorten the delay measurably, and no run without it was repeated here.

## Decision

After the narrow runs I made the subspace method AdamW's default. That was wrong: at full size it enters the steep phase more than 100 steps late, and is 21% behind at step 400
and 7% at step 600. **The standard model stays the default at every width,** so that a small trial and the real run export the same kind of model. Narrow runs and runs
of under 800 steps print their estimate. `standard_model = false` with AdamW now gets the axes and the anchors' rate, and is the remedy there.

AdamW's default rate was Muon's, 0.02. It is now `0.045 / sqrt(hidden_size)`: 0.002 at width 512, and 0.004 at 128.
