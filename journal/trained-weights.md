# Defaults for trained weights

## Problem

A run from a checkpoint took the rates for a random initialization, and no real checkpoint had been tried.

All runs start from SmolLM2-135M in 8 stages, on the ASCII files of the Linux 6.1 documentation (5.2M training tokens), with sequences of 1,024 tokens.
Each figure is one run. "Other" is the loss on 16 sequences of the Python documentation, which was not trained on.

## Learning rate

Uncompressed bf16, 50 steps of 4 sequences, validated on 16. With Muon, the three rate scales are 0.21 except in the first row.

| optimizer | rate | as a share of the weights' RMS | validation | other |
| --- | --- | --- | --- | --- |
| Muon, the released defaults | 0.02 | | 4.0227 | 4.376 |
| None | 0 | | 2.4541 | 1.992 |
| AdamW | 6e-5 | **0.0003** | 2.4281 | 1.988 |
| | 2e-4 | 0.001 | 2.4447 | 2.033 |
| | 6e-4 | 0.003 | 2.5712 | 2.226 |
| | 2e-3 | 0.01 | 2.9644 | 2.872 |
| Muon | 3e-4 | **0.0003** | 2.4380 | 1.987 |
| | 1e-3 | 0.001 | 2.4378 | 2.008 |
| | 3e-3 | 0.003 | 2.5117 | 2.128 |
| | 1e-2 | 0.01 | 2.8549 | 2.677 |

My guess was 0.001. It forgets the other text, and 0.0003 does not. Lower shares were not tried, and a larger batch may bear a higher one.

The rate is relative because this model's matrices have an RMS of 0.19, ten times transformers' usual initialization, so no constant suits both. That is an
argument and not a measurement: no second real checkpoint was tried. The rate has two digits, and comes from 16 rows of each matrix in a fixed order, so every worker derives the same one.

## Compression

The checkpoint has 2.3813 on 32 sequences. The uncompressed runs are bf16; the compressed ones have the default precision.

| sequences per step | forward bits | steps | Muon: uncompressed, compressed | AdamW |
| --- | --- | --- | --- | --- |
| 8 | 0.68, at 8x | 100 of 200 | 2.3175, 2.4969: **+7.7%** | 2.3062, 2.4948: **+8.2%** |
| 16 | 1.25, at 8x | 200 | 2.2896, 2.3593: **+3.04%** | 2.2758, 2.3446: **+3.02%** |
| 8 | 1.75, set by hand | 200 | 2.3008, 2.3260: +1.1% | 2.2893, 2.3125: +1.0% |

**The batch decides.** A version has two rotations of 576 x 576 bytes, and with its means takes 720 kB per step: 62% of the forward bytes at 8 sequences.
32 sequences leave 1.54 bits, and the default batch of 131,072 tokens 1.79. A run of that batch would take 40 core-hours, so the last row stands for it. That row has
16-bit versions, which favours it, and a ninth of the token means and a sixteenth of the tokens, which does not. Its ratio with synchronization is 3.9.
Its AdamW run and the first row ran on earlier builds, the former with the outlier coding described below.

An ideal code was emulated in PyTorch: weighted principal axes, uniform rounding, the entropy as the rate, no prediction. Over 7 boundaries it adds 0.68 to the
training loss at 1 bit, 0.19 at 1.75 and 0.05 at 2.5. The real code adds about 0.08 at 1.75. So a small step needs cheaper versions, such as rotations that change
every few steps, and not a better quantizer. That is not built. With 2 boundaries instead of 7, 8 sequences had +1.8% at step 50.

## What failed: exact attention sinks

From layer 12 on, one or two rows of each sequence have 150 times the median norm, and so nearly all of a message's energy. I took them for the cause of the
first row, expecting them to spoil the row predictor, the token means and the scales. I built a code that sends rows above 4 times the median as bf16 within the same budget.
On synthetic rows it lowered the other rows' error by over 30%. On the model it gained nothing, and was removed:

| Muon, step 50 | without | with |
| --- | --- | --- |
| 8 sequences, 0.68 bits | 2.4459 | 2.4490 |
| 16 sequences, 1.25 bits | 2.3987 | 2.4010 |
| 8 sequences, 1.75 bits | 2.3679 | 2.3676 |

Only the first two steps improved, before the codec has statistics. I should have printed the layout's bits first.
