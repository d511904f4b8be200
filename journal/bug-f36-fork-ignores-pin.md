# F36: `--fork-at` takes an unpinned abandoned step instead of the pinned one

**Found by** an independent model's test.

**How it showed.** After two rollbacks, `evaluate --step 50` read the pin (loss 1.89), and `--fork-at 50` a discarded attempt (loss 5.16).

**Cause.** `RetainedCommits` consulted the pins only if no earlier run had the step.

**Fix.** The pin comes first. If a stage of it is missing, the fork is refused instead of taking the other line. Removing the pin selects the other line.

**Test.** `test_a_fork_prefers_a_pinned_step_to_that_of_a_later_abandoned_run`.
