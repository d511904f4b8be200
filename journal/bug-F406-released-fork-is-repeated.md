# F406: The printed `fork` command repeats a rollback of release 0.3.0

**Found by** an independent model's test.

**How it showed.** A start with a leftover `--fork-at` prints a `fork` command. For a fork of 0.3.0 to AdamW, that command rolled the run back without `--force`.

**Cause.** `ForkPlan::IsRepeated` compared run IDs. Later releases derive more from that change (the precision, the backward pass and the step of the moments' reset), and so another ID.

**Fix.** A fork of an earlier release is also the same if it has the same origin and data, and differs only in values that the command does not give, and that this release derives from the change.

**Cost.** Redoing such a fork with today's derived values needs `--force`.

**Test.** `test_repeating_a_released_fork_to_adamw_needs_force`.
