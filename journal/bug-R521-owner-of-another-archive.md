# R521: ownership was inherited from the owner of another archive

**Found by** an independent model's test of the fix of R507, which caused it.

**How it showed.** A forked copy got its own archive by a rolling restart. The worker that still had the original's archive inherited the first one's ownership, uploaded the fork there and deleted a snapshot.

**Cause.** The flooded flag named no archive.

**Fix.** `WorkerInfo::owned_archive` is the digest of the location, and only a worker with the same location inherits.

**Limits.** Workers that name one archive differently do not inherit from each other. `archive_owner` itself named no archive until [R551](bug-R551-copy-with-its-own-archive.md).

**Test.** `test_the_owner_of_another_archive_passes_on_no_ownership`.
