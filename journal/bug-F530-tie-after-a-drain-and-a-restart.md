# F530: a fork needed `--force` after a drain, a replacement and a restart

**Found by** an independent model's test of the fix of F508, which caused it.

**Cause.** `WinsTie` required a meeting with the absent half since the start, also if that half had drained or been forgotten.

**Fix.** Only the rule of the lowest name requires it. After a restart, the fork still needs `--fork-at`.

**Limit.** Two halves that have drained at the same time have each seen the other leave. If they restart apart, each with a replacement, both can fork with `--fork-at`, as in earlier releases.

**Test.** `ForkQuorumTest.RestartedHalfBreaksTheTieOnlyIfTheOtherHasLeft`.
