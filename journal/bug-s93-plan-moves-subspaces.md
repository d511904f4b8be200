# S93: `plan` moves the boundaries of a subspace export

**Found by** an independent model's test.

**How it showed.** For a run that starts from a subspace export with `[1, 2]` layers, `plan --max-loss-gap 3` proposes `[2, 1]` and estimates a loss gap of 0.2%. The validation loss of the proposed run starts at 3.59 instead of 2.83, and is still 3.22 after 1,000 steps. Neither `plan` nor the run gives a notice.

**Cause.** The placement search always divides the layers anew. Neither it nor `EstimateLossGapPercent` knows after which layers the projectors were trained, although the export's `config.json` has `next_layer`.

**Fix.** The search keeps the layers if the initial weights have projectors. A run that moves, adds or discards a projector has no estimate, and prints a notice.
A twin: `--max-ratio` and `--max-loss-gap` compressed boundaries that had no projector, and predicted with a new run's ranks, so `train` refused the proposal. They now keep
both. `--max-ratio` can still propose a ratio that the trained rank cannot meet, which `train` refuses.

**Test.** The three tests in `test_planned_subspace_boundaries.py`.
