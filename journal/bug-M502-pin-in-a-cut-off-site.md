# M502: `pin` confirmed a step in a cut-off site

**Found by** an independent model's load on da3f1770. The other sites finished with status 0, which allows releasing the only site with that step.

**Cause.** Two answers and a holder of every stage confirmed a pin, although the command knew that every other site was unreachable.

**Fix.** `pin` then does not confirm it, as with a single answer. No more is possible: the other side cannot learn of the pin, and must be able to finish.

**Test.** `test_pin_is_not_confirmed_without_a_second_site`.
