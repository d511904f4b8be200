# F53: An expired step in `parents/` hides an abandoned pin

**Found by** an independent model's test.

**How it showed.** `evaluate --step 150` and `fork --fork-at 150` used the new line's weights, although `pin` listed only the pinned step 150.

**Cause.** An inventory did not tell retained states from those that only `parents/` has.

**Fix.** It lists the retained digests, and only those take precedence over a pin.

**Test.** `test_step_names_the_abandoned_pin_after_a_later_fork`.
