# S117: `plan --max-ratio` fails for a subspace export of ratio 2

**Found by** an independent model's test. A regression of the fix of S93.

**How it showed.** For a run from an export that was trained at `compression.ratio = 2` (widths 64, 128 and 512), `plan --max-ratio` and `--max-loss-gap` exit with "compression.ratio (0.922255) must be at least 1". Without these options `plan` succeeds, and so it did for exports of ratio 4 and 8.

**Cause.** `ProposeRatios` also times ratio 1, which now keeps the trained rank. Near the full rank, the overheads make the achieved ratio less than 1. `GetExplicitSettings` passes it on as a setting, which is refused. `--predict-only` of release 0.3.0 fails likewise for an explicit full rank with bf16.

**Fix.** The setting is at least 1.

**Test.** `test_max_ratio_accepts_the_ratio_of_the_export`.
