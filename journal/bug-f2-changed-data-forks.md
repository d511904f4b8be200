# F2: A changed token file forks the run

**Found by** an independent model's test.

**How it showed.** With a leftover `--fork-at`, one flipped bit in one machine's token file rolled the cluster back, and it trained on the damaged data.

**Cause.** The data's digest took part in the decision whether to fork.

**Fix.** Used options never fork ([F1](bug-f1-leftover-fork-at.md)), so the worker names the mismatch and waits for the right data.

**Test.** `test_leftover_fork_options_do_not_fork_again`.
