# M503: An upgrade discarded what 0.3.1 committed after a failed upgrade

**Found by** an independent model's test of M411's fix, which had caused it.

**How it showed.** Release 0.3.1 forked at step 256. The upgrade failed with a full disk after the run records, and 0.3.1 went on to step 400. `export` then
wrote step 256, and `train` resumed there and moved the later commits to `lost/`.

**Cause.** A top-level segment counted as abandoned if the migrated log merely lacked its first record.

**Fix.** The migrated log decides only if it has a record of that step, or if the metadata's version is raised, which ends the commits of 0.3.1. Otherwise the
segment is abandoned only on the evidence that refuses a mixture before a migration.

**Test.** `MixedBackupTest.KeepsTheCommitsThatFollowAFailedUpgrade`.
