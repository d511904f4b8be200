# F619: a fork that only regroups the same files into other patterns is not recorded (open)

**Found by** an independent model's test of the fix of F605.

**How it shows.** A run without weights reads `[a, b]` and `[c]` as two patterns. A fork to `[a]` and `[b, c]` succeeds, and a later fork of only the weights applies them to the old patterns. Its listing shows that.

**Cause.** Without weights all patterns form one source, so the data's digest is the same, and the fork keeps the recorded patterns. No fix was tried. Recording every named pattern would also replace the workers' paths by those of a client that has the same files elsewhere.

**Test.** `test_a_fork_records_regrouped_patterns`, an expected failure.
