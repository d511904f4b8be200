# R503: the archive of a side branch was never complete after a rollback to its origin

**Found by** an independent model's test of da3f1770. The archive waited for an origin of the source, which the branch never had.

**Cause.** `ListPermanentSteps` stopped at a side branch in the lineage, but the rollback's parent is the run before the branch.

**Fix.** It stops at the index of the history's last side branch.

**Test.** `test_a_branch_that_rolls_back_to_its_origin_completes_its_archive`.
