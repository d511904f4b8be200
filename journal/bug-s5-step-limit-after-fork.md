# S5: `summary.json` has a false step limit after a fork

**Found by** an independent model's test.

**How it showed.** The limit was 2.6 s, and the median step 0.2 s.

**Cause.** The link bytes of the whole invocation were divided by the steps since the fork.

**Fix.** The bytes also count from the fork.

**Test.** `test_link_bytes_after_a_fork_exclude_the_earlier_run`.
