# L1: Narrow subspace models lose more than 3%

**Found by** an independent model's test.

**How it showed.** With the defaults, a model of width 64 with a 4x feed-forward layer ended 3.0 to 5.0% above uncompressed bf16.

**Cause.** The recipe gives every width 3/8 of its axes at 8x. It was tuned at width 512, and a narrow model has fewer axes to spare.

**Fix.** Below width 256, `compression.high_rank` derives the rank for 4 bits, which is half the width at 8x. Higher ratios keep their ranks, because more axes
were worse there (`codec-standard-model.md`). Stored runs keep theirs. The boundary's products grow by a third.

Byte tokens of Python's standard library, 4 stages, 1,600 steps of 2,048 tokens:

| width, seed | uncompressed | 3/8 of the width | **1/2** | 5/8 |
| --- | --- | --- | --- | --- |
| 64, 1 | 1.2938 | +5.0% | +2.5% | +2.7% |
| 64, 2 | 1.2878 | +3.2% | +1.1% | +2.8% |
| 64, 3 | 1.2984 | +2.9% | +1.3% | +1.1% |
| 128, 1 | 1.2146 | +0.5% | +0.3% | |
| 128, 2 | 1.1961 | +1.7% | +1.8% | |

Seeds 4 and 5 at width 64, run after the choice, gave -0.2% and +0.9%. Seed 6 was not finished.

**Second fix.** The finder's own case, seed 1 with another release of Python's text, still lost 3.7%. The variants were chosen on seeds 1 to 3:

| variant | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- |
| Release 0.3.1 | +3.7% | +2.4% | +1.6% |
| The projection alone, without rounding | +2.5% | +1.2% | 0.0% |
| bf16 products | +3.4% | +2.1% | +1.8% |
| **Anchors of rank 64 instead of 32** | +2.6% | +1.9% | +1.6% |
| Those with rank 40; with error diffusion | +3.4%; +3.3% | +2.3%; +2.0% | +1.3%; +2.0% |
| Rank 64, with unit slope and error diffusion | +4.4% | +5.0% | +3.5% |
| Four times the projector's rate | +2.8% | +2.5% | +1.4% |
| The anchors' rate times 3; times 0.3 | +4.5%; +3.3% | +4.2%; +2.3% | +2.3%; +1.7% |
| A standard model, which would change the kind of export | +2.4% | +2.3% | +1.4% |

Muon's subspaces of width 64 to 127 now have anchors of the full width. Only width 64 was measured. Seeds 4 to 8 gave +1.5, +0.2, +0.9, +2.7, +2.4%, against +0.6, +0.3, +1.5, +3.9, +2.1%
before. So none of eight seeds exceeds 3%, where two did. The mean falls only from 2.0 to 1.7%, which is within the noise, and the uncompressed runs differ by 1.5%.
Another seed may still exceed 3%. The estimate is 0.6%, which is too low for this width.

**Tests.** `test_only_a_narrow_subspace_has_anchors_of_full_width`, `CompressionDefaultsTest.ANarrowSubspaceHasHalfTheWidthAt8x`, and the long test `test_default_compression_loses_at_most_three_percent`.
