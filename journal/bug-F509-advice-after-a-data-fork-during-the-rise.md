# F509: the advice named a diverged step if the data was forked during the rise

**Found by** an independent model's test of the fix of [F405](bug-f405-divergence-advice-across-data.md), which caused it. The loss rose from 1.21 after step 150, the data was forked at step 190, and the advice was step 215, with a loss of 11.

**Cause.** `RetainedCommits::FindRecoveryCommit` took the first loss on new data for healthy, even if the origin's own loss exceeded the limit.

**Fix.** The limit on the new data is lower by the factor by which the origin exceeded its own. Keeping the old limit instead would bring F405 back after one noisy batch at the origin.

**Test.** `test_advice_precedes_a_rise_during_which_the_data_was_forked`.
