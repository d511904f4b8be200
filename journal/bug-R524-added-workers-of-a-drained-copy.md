# R524: the workers that were added to a copy fork the original's archive once the copy is away (open)

**Found by** an independent model's test of the fix of R508.

**How it shows.** A copied `worker` directory gains two workers and drains. Their rollback is uploaded to the original's archive, and deletes its later steps.

**Cause.** An added worker gets `archive_owner` because the archive has its run. Only `ForkDirectory` spreads the mark of a copy, and a live fork asks only the workers that answer.

**Proposed fix.** Flood the mark, and store it in a directory that got its file while it reached a copy. It must spare the joiners of an original in which one directory has moved to another disk and path.

**Test.** `test_the_added_workers_of_a_drained_copy_are_not_forked`, an expected failure.
