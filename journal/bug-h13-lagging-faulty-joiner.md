# H13: A slow faulty joiner is never excluded

**Found by** an independent model's test.

**How it showed.** The run halted for 10 s every few steps.

**Cause.** When the joiner reported its wrong state, the other replicas had dropped theirs of that step, and with it their votes.

**Fix.** The leader keeps two authors and their inputs for each of the last 12 agreed steps.

**Test.** `DisputeTest.ALaggingFaultyJoinerIsExcludedWithoutARepetition`.
