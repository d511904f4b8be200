# F75: Fork through a restarted worker

**Found by** an independent model's test.

**How it showed.** `fork` through a restarted worker that reaches no peer rolls the cluster back to its stale step.

**Cause.** The fix of F56 counted any worker that lists workers as having joined.

**Fix.** Without `--fork-at`, and while a known worker is absent, a named worker must reach every stage, or have timed a step since its start. The age of the last commit, tried first, survives restarts. One side of a partition that holds every stage can still be forked alone.

**Test.** `test_fork_through_a_restarted_isolated_worker_does_not_roll_back`.
