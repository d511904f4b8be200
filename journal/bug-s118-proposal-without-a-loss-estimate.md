# S118: `plan --max-loss-gap` proposes settings without an estimate

**Found by** an independent model's test. A regression of the fix of S93.

**How it showed.** For a run from a subspace export at 8x, `--predict-only` estimates a gap under 3%. If ratio 1 is about as fast, `--max-loss-gap 3` proposes it with "loss: not measured", and the proposed run prints the notice that its loss may end more than 3% higher. The measured loss of such proposals was not higher.

**Cause.** `ProposeRatios` returns ratio 1, which now keeps the trained ranks, and `EstimateLossGapPercent` has no estimate for that layout. `ProposeWithinLossGap` rejects it for that reason, and then returns the same layout as its fallback.

**Fix.** If the lowered ratios have no estimate, and the uniform ratio is within the limit, `plan` proposes that ratio.

**Test.** `test_proposal_on_a_fast_link_meets_max_loss_gap`.
