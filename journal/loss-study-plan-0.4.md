# The plan of the loss runs for 0.4.0

The sizes and seeds were fixed before any compressed run of their row had ended. Each gap is against uncompressed bf16 with the same seed and data.

| question | model and data | steps x tokens | seeds | variants |
| --- | --- | --- | --- | --- |
| L1 | Width 64, 4 stages, Muon, bytes of Python's standard library | 1,600 x 2,048 | 1 to 3 to choose, 4 to 8 to confirm | The rank, the anchors, the projector's rate, the method |
| L3 | Width 128, 8 stages, Muon, standard model, the same bytes | 400 x 4,096 | 1 to 3 | With and without unit slope |
| L2 | SmolLM2-135M, 8 stages, AdamW, the Linux documentation | 20 x 4,096 | 1 | With and without unit slope |
| L4 | Width 128, 8 stages, AdamW at 0.004, standard model, `corpus` | 1,000 x 8,192 | 1, 2 | The defaults; no error diffusion; a corrected second moment; more gradient bits early; no dither |

A variant of L4 counts only if it halves the gap in both seeds. The seeds' uncompressed runs already differ by 5%, so less would be noise.

## Not run: width 1,024

One pair at width 1,024: 8 stages of one layer, 16 heads, an intermediate size of 2,816, a vocabulary of 32,000, Muon at its default rate, seed 1, and 400 steps of
131,072 tokens, validated on 128 microbatches. The reference has `compression.ratio = 1`, `optimizer.gradient_bits = 12` and `training.precision = "bf16"`.
At this vocabulary the default method is the subspace method, with anchors of rank 128.

The products of a token take about 910 MFLOP: 6 x 136M parameters, and 100 for attention. `fenmark` has 160, and takes 6 core-hours in int8 and up to 13 in bf16
for as many tokens. So the pair costs about 35 + 70 core-hours, or 3.3 hours on 32 cores. Until it has run, `plan` gives no estimate above width 576.
