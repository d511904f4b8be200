# The plan of the loss runs for 0.4.0

The sizes and seeds were fixed before any compressed run of their row had ended. Each gap is against uncompressed bf16 with the same seed and data.

| question | model and data | steps x tokens | seeds | variants |
| --- | --- | --- | --- | --- |
| L1 | Width 64, 4 stages, Muon, bytes of Python's standard library | 1,600 x 2,048 | 1 to 3 to choose, 4 to 8 to confirm | The rank, the anchors, the projector's rate, the method |
| L3 | Width 128, 8 stages, Muon, standard model, the same bytes | 400 x 4,096 | 1 to 3 | With and without unit slope |
| L2 | SmolLM2-135M, 8 stages, AdamW, the Linux documentation | 20 x 4,096 | 1 | With and without unit slope |
| L4 | Width 128, 8 stages, AdamW at 0.004, standard model, `corpus` | 1,000 x 8,192 | 1, 2 | The defaults; no error diffusion; a corrected second moment; more gradient bits early; no dither |

A variant of L4 counts only if it halves the gap in both seeds. The seeds' uncompressed runs already differ by 5%, so less would be noise.

## Width 1,024

The first plan was 400 steps of 131,072 tokens, which costs about 105 core-hours. Twelve were available, so these sizes were fixed after three trial steps that measured only time:

- 8 stages of one layer, 16 heads, an intermediate size of 2,816 and a vocabulary of 32,000: 168M parameters. Muon at 0.02, seed 1.
- 250 steps of 8 x 2,048 tokens, which is half an epoch of a corpus of 8.3M tokens. One validation of 20 microbatches, which is `fenmark`'s share of 1%.
- `wide` is exact and uncompressed: bf16, `optimizer.gradient_bits = 12` and Newton-Schulz version 1.
- `wide_8x` has the defaults. At this width and vocabulary that is a standard model, not a subspace as the first plan assumed. The backward pass is set to
  sampled, because so small a step would default to exact, and the real step does not.
- `wide_8x_subspace` has `compression.anchor_rank = 256`, the quarter of the width that the 1.3B job has. It was added when the others' training losses up to step 50 were known.

From width 577 to 1,024, `plan` is to print the higher of its formula and the measured gap of the method, in proportion to the compressed boundaries.

This leaves unproven: any other seed, and seeds differ by about a point; the real step of 131,072 tokens, which leaves more bits for the values and turns folding on;
a run that is past its steep phase, since this one has 0.02 tokens per parameter; and width 2,048.

| run | ratio | validation loss | gap | CPU seconds |
| --- | --- | --- | --- | --- |
| `wide` | 1.0 | 3.2106 |  | 13937 |
| `wide_8x` | 8.21 | 3.2178 | +0.2% | 11509 |
| `wide_8x_subspace` | 8.21 | 3.2843 | +2.3% | 7832 |

`corpus32000_8m` is 8.3M tokens of the English benchmark text, with a trained tokenizer of 32,000 pieces. Its exact command was not recorded.
