# R505: a launched side branch ended with its source's model

**Found by** an independent model's test of da3f1770. The source had once made the same fork, so the branch had that run's ID, and its empty workers adopted the archive's later forks.

**Cause.** Only one of the three places that adopt an archived history compared the side branches.

**Fix.** All three call `HasLaterForks`.

**Test.** `test_a_branch_does_not_follow_a_source_that_once_made_the_same_fork`.
