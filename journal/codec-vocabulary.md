# Large vocabularies

## Problem

Anchor tables grow with the vocabulary, so large vocabularies get narrow tables or a standard model. `plan` predicted 4.3% for the latter. At width 128 and
16 x 1,024 tokens per step, a vocabulary of 32k gave +12.0% with narrow anchors, +6.9% with anchors for frequent tokens and hashed ones for the rest, and +4.5%
with a standard model. With error diffusion and an emulated large batch that was +3.1%, and +2.7% with 8,192 token means.

## Measurements at a real batch

Muon at 0.04, 300 steps of 64 x 2,048 tokens, int8 against uncompressed bf16, one seed. The corpora are the first 160 MB of the benchmark corpus's text, with
57M tokens at 32k and 55M at 128k. So the larger vocabulary adds few tokens that are frequent, and a web corpus would have a longer tail.

| width, vocabulary | uncompressed | compression | loss | gap |
| --- | --- | --- | --- | --- |
| 128, 32,768 | 2.8335 | subspace, anchor rank 32 (the old default) | 2.9606 | +4.5% |
| | | **standard model, 2,048 means** | 2.9335 | +3.5% |
| | | 8,192 means | 2.9280 | +3.3% |
| | | 8,192 means at 2 bits, and the initial embedding subtracted | 2.9284 | +3.3% |
| 256, 32,768 | 2.4948 | **standard model** | 2.5377 | +1.7% |
| 256, 131,072 | 2.6140 | **standard model** | 2.6684 | +2.1% |

The rows at width 128 used the prototype of the unbiased int8 attention. A pair at width 512 was started and stopped, once the narrower one was within the limit.

## Decisions

- **The table keeps 2,048 rows.** Four times as many gained 0.2 points at the end (0.5 in the steep phase), which is within the noise of one seed. They
  would quadruple a dense term of every microbatch, the sums that replicas exchange and the codec's state. I had built the two settings, and removed them.
- **Anchors must be wider to be the default.** The old limit was an eighth of the width. I had assumed that 32k at width 128 was a standard model, and lost three runs
  before equal losses showed that it was not. A quarter of width 128 loses to a standard model, and a quarter of width 512 does not (+1.1%,
  `codec-standard-model.md`), so the absolute rank matters too. The limit is now half the width, or a quarter with at least 128 columns.
- Width 128 stays above 3%, and such a run says so at its start.
