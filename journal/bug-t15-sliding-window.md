# T15: An export drops the sliding window

**Found by** an independent model's test.

**How it showed.** With a window of 64 and 512 positions, 396 of 512 predictions differed.

**Cause.** The window was checked at the first start, and not stored.

**Fix.** `model.sliding_window` is part of the definition, and limits forks and the export's positions. A new run from such a checkpoint therefore has another ID than in 0.3.0; `model.sliding_window = 0` gives the old one.

**Test.** `test_sliding_window_limits_forks_and_exports`.
