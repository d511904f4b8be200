# S591: `plan --max-loss-gap` exceeded its limit with the configured placement

**Found by** a model, while it tested [delayed microbatches](delayed-microbatches.md).

**Cause.** To meet the limit, a proposal turns off the delay and the sampled backward pass. If the configured placement was faster, `KeepFasterPlacement` returned the input with only the
proposal's compression, so both were on again.

**Fix.** It keeps the proposal's training settings too, and the record of which were set, so that `--output` writes them.

**Test.** `test_plan_gives_up_the_default_delay_before_sampling`.
