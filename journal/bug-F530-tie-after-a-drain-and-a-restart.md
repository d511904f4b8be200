# F530: a fork needed `--force` after a drain, a replacement and a restart

**Found by** an independent model's test of the fix of F508, which caused it.

**Cause.** `WinsTie` required a meeting with the absent half since the start, also if that half had drained or been forgotten.

**Fix.** Only the rule of the lowest name requires it. After a restart, the fork still needs `--fork-at`.

**Concurrent drains.** Two halves that had drained at the same time had each seen the other leave. If they restarted apart, each with a replacement, both could fork with `--fork-at`.
An entry now says whether its worker was still draining when this one began to drain, or last stored its roster (`has_left_concurrently`). If both halves have seen the other one drain, both have that flag,
and only the half with the lowest name wins. A departure that a neighbour reports counts as concurrent, and `farpipe forget` clears the flag.

**Cost.** After `SIGTERM` to both of two workers, and the loss of the one with the lower name, a fork needs `forget` or `--force`. A drain causes one more write of the peers' rosters.

**Limit.** Both halves still win if the operator has each forget the other, or if an earlier release stored their drains.

**Tests.** `ForkQuorumTest.RestartedHalfBreaksTheTieOnlyIfTheOtherHasLeft` and `OnlyTheLowestNameBreaksTheTieAfterConcurrentDrains`, `RosterRulesTest.ADrainIsConcurrentUnlessItEndsBeforeTheOwnOneBegins`,
and `test_halves_that_have_drained_together_do_not_both_fork`, which failed in one of two runs without the fix, because the drains must overlap.
