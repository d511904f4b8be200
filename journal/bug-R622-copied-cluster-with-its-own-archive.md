# R622: a copied cluster with its own archive could not be forked

**Found by** an independent model's test of the fixes of R524 and R551.

**How it showed.** Two copied workers started 2 s apart with a new archive, as their refusal advised. The second reported that the retention had failed, and refused `fork` with the same advice.

**Cause.** Only the first saw the archive empty. `ReadOwnerRecord` ignored which archive the file of a copy names, and a copy never inherits ownership.

**Fix.** For an archive that its file does not name, a copy has the role of a directory that was added to one. So it inherits from a confirmed owner of that archive, and keeps `was_copy`.
Its role for the archive that its file names is unchanged.

**Limit.** The file of a build from before R551 names no archive. A copy of it still needs an empty `archive_owner`.

**Test.** `test_every_copied_worker_owns_the_archive_that_one_of_them_has_created`.
