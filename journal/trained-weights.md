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

## Behaviour in 0.4.0

| in the checkpoint | result |
| --- | --- |
| `model_type` `llama`, `qwen2`, `qwen3` or `mistral`, in floating-point safetensors | Accepted |
| A tied head | Untied, because the first and the last stage may be in different sites |
| A sliding window | Accepted if `training.sequence_length` fits in it, also in forks. The export has no window, so its `max_position_embeddings` is at most that |
| Fewer tokens than a given `model.vocab_size` | The added tokens get the mean row of the embedding and of the head. This needs `config.json` |
| No `config.json` | `[model]` must describe the architecture, and the head must be stored |
| A tensor that the run would not use, such as a value head | Refused by name. Stored rotary frequencies are ignored, as in transformers |
| Another type, activation or rotary scaling than Llama 3's; feed-forward biases; custom code; quantized weights; an adapter | Refused |

This is a new run with empty optimizer moments, so keep the warm-up. To continue one of your own runs,
fork it instead. If you must start from its export, change `training.seed`, or the data repeats in the same
order. A subspace model keeps the ranks of its projectors and anchors, as in a fork, and
settings that would discard them are refused. Moving its boundaries raises its loss for a long time, and prints a notice. So do
fewer stages, which need an explicit `compression.rank = 0`. A boundary after the last trained projector is refused unless its
`compression.boundary.N.ratio` is 1, or its `rank` asks for an untrained projector, which raises the loss a lot.

A subspace model may have been fine-tuned or resized in transformers. If its anchor tables are shorter than the vocabulary, the
added tokens get the mean row. A projector that is not orthonormal, or that disagrees with `codec_states.safetensors`, is refused,
and so is a changed `anchors.N.expansion`. Without that file, the run starts from `projectors.N`.

Each tensor is checked against the digest that it had at the start of the process. A file that changes in between is an error.

Only a subspace model needs `trust_remote_code`, because its boundaries are part of the
model. Its export adds `modeling_farpipe.py`, the tensors `anchors.*` and `projectors.*`, and `codec_states.safetensors`
with the unrounded projectors for runs that start from it. It works with transformers 4.57 and 5: `AutoModel` loads its base
model, `resize_token_embeddings` includes the anchors, and fine-tuning leaves the projectors unchanged. With `inputs_embeds`,
each position takes the anchors of the token whose embedding is nearest. The export and `generate` do not quantize at the boundaries, so their loss differs slightly
from that of `evaluate`.
