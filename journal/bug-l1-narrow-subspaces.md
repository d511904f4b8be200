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

**Tests.** `CompressionDefaultsTest.ANarrowSubspaceHasHalfTheWidthAt8x`, and the long test `test_default_compression_loses_at_most_three_percent`.
