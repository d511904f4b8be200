# M412: A full or read-only disk hides the run at an upgrade or a fork

**Found by** an independent model's tests.

**How it showed.** Two workers of 0.3.1 were upgraded on full disks at step 355. After 10 s they were ready without their logs, and two new workers
computed the run again from step 1. Workers that could not record a fork hid its origin in the same way.

**Cause.** `Store::Open` tolerated write errors only in its repairs (M33). The migration, the fork's record, the inherited log and the link of a repeated
origin came before those, and failed the whole call. So did its first sync, which an aborted ext4 answers with `EROFS`.

**Fix.** If one of them fails, the store reads the files where they are: `StoreReader` combines the old layout and the earlier runs' logs under the history
that the worker was given. The next write repeats the changes first. Until then the store deletes nothing, and reports the pins that the changes will write.
A worker reads its pins only once, so it would otherwise delete those steps later.
`LinkFile` reported `ENOSPC` as a plain error after a useless attempt to copy, and now throws it as every other call does.

**Cost.** None on a disk that works. A worker that could not record a fork learns it from its peers again after a restart.

**Test.** `unwritable_store_test.cc` makes the disk full or read-only at changes throughout an upgrade, a fork, and both.
