# R620: a worker that was added to a copy with its own archive took over the original's

**Found by** an independent model's test of the fix of R551.

**How it showed.** A copy got its own archive with `--set`, and gained a worker. One later start omitted that option. The added worker uploaded the copy's removal of a pin, or its rollback,
to the original's archive, and deleted a pinned step there. Under `launch`, a worker whose directory had been erased did the same.

**Cause.** A directory got `was_copy` only from its own previous role. The claim of a former copy was that of any confirmed owner.

**Fix.** `ArchiveClaim::is_copy` now means "for every archive other than the owned one", so a former copy sets it, and the message keeps its size.
Every owner that meets a copy or a former copy records `was_copy`. That includes a confirmed owner, because a new worker may create the copy's archive before it meets the copy.
A worker with another `checkpoint.archive`, or none, sees a former copy as a copy.

**Cost.** A moved directory looks like a copy, so the owners that have met one record `was_copy` too. They keep their archive, but if that moves later, one of them needs an empty `archive_owner`.

**Limit.** As in R524, a worker learns this from the records of running peers, which it reads every 100 ms. Workers that restore from the copy's archive and never meet a former copy have no mark.

**Test.** `test_an_added_worker_of_a_former_copy_does_not_own_the_original_archive`, with either worker as the creator of the archive.
