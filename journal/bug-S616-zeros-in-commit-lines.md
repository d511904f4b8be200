# S616: a transient read error filled `commits.jsonl` with zeros

**Found by** a fault of `test_an_unreadable_file_does_not_block_the_use_of_another_step`, in a run with injected delays. Its unreadable inode was freed, and a fork's `commits.jsonl` reused it. That test now reserves the inode.

**Cause.** `ActivateRun` could not read the run's file, and removed the copy at the top level. The report then read it, and extended the empty copy to its size.

**Fix.** The report copies the file if the copy is too short.

**Test.** `test_a_read_error_of_a_forks_commit_lines_leaves_no_hole_in_their_copy`.
