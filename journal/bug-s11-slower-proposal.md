# S11: A proposal is slower than its input

**Found by** an independent model's test.

**How it showed.** With two workers of speed 0.05 and two without a stage, `plan` predicted 0.32 s as configured and 2.03 s for its proposal.

**Cause.** The search skips an input with a worker without a stage, and ranks by a formula, while the printed time is simulated.

**Fix.** Comparing the input by the formula was tried first, and changed nothing: the formula prefers the proposal. `plan` now also simulates the input's placement, and keeps it if it is 2% faster. That costs up to one more simulation. The formula's error with very slow workers remains, so a proposal can still be far from the best.

**Test.** `test_proposal_is_not_slower_than_a_partial_assignment`.
