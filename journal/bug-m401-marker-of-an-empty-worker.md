# M401: the restart that status 5 advises exits with 0 without mirroring

**Found by.** An independent model's tests of release 074dfce0. It breaks P13, P39 and P325.

**How it showed.** A replaced site started beside one finished worker, and exited with 5. The advised start of all workers exited with 0 after 5 s, with a pin in one site.

**Cause.** The empty worker finished on its neighbour's marker and wrote its own, so the next start found markers everywhere.

**Fix.** No marker is evidence; see [M400](bug-m400-remembered-result-of-the-end.md), which also has the cost.

**Test.** `FinishEvidenceTest.PartialStartDoesNotKeepTheNextOneFromMirroring`.
