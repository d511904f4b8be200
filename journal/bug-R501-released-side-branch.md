# R501: a side branch that 074dfce0 made took over its source's archive

**Found by** an independent model's test of da3f1770. With `checkpoint.archive` added to the file that both use, the branch became the archive's run, and a restore of the main run gave the branch.

**Cause.** 074dfce0 did not record `is_side_branch`.

**Fix.** A start or a fork of such a directory adds it. The copy's state directory has a marker, and the branch is its first fork with a commit log. [R502](bug-R502-copy-without-an-owner-file.md)'s fix also refuses the upload.

**Test.** `test_a_released_side_branch_is_marked_as_one`, on a directory of 074dfce0.
