# M403: the end ignores an abandoned pin without a reachable holder

**Found by.** An independent model's tests of release 074dfce0. It breaks P13, P39 and P324.

**How it showed.** One holder of a stage of an abandoned pin was down and the other was replaced, or the pin was under 5 s old. Workers exited with 0.

**Cause.** The end looked at the files that reachable workers had listed, and not at the pins.

**Fix.** `ListRetainedSteps` lists the pins of every run, and `GetAbandonedPinStatus` requires every stage of each. A worker's list names the version of
the pins that it covers, so the end waits for an outdated one. A pin that no member holds gives status 5, as one of the current lineage does.

**Test.** `test_end_names_an_abandoned_pin_without_a_holder`. `test_run_finishes_with_a_damaged_abandoned_pin` had required status 0 for a lost pin.

**Cost.** A run with such a pin ends with 5 until the pin is removed, and waits 15 s first if a worker is away.
