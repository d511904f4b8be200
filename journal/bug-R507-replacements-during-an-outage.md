# R507: uploads stopped after a fork and the replacement of all workers during an outage of the archive

**Found by** an independent model's test of the fix of R502, which caused it.

**Cause.** A new directory got its `archive_owner` file only from an archive that had its current run. The archive lacked the fork, and no directory that could add it was left.

**Fix.** A worker's record says whether its directory owns the archive. A directory without the file gets it from such a member of its run (`InheritArchiveOwnership`). A copy owns nothing, so its fork gains no owner.

**Options that were dropped.** A flag in the fork's record changes a stored format that all writers must encode alike. A flag in the handshake misses a peer that becomes an owner later.

**Cost.** One flooded flag, which fits the padding of `WorkerInfo`.

**Test.** `test_replacements_during_an_outage_archive_the_fork`.

**Limit.** The uploads still stop if the last owner dies before a new worker has written `archive_owner`. The test waits for that file before its fault.
