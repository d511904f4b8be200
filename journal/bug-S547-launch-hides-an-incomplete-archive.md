# S547: `launch` exited with 0 while its off-site archive lacked the final step

**Found by** an independent model's test.

**How it showed.** A run in one site ended with 5, because its archive was unreachable. The same command then gave 0. So did a `SIGTERM` while the workers waited for the archive.

**Cause.** The launcher took the `finished` markers for evidence, and ignored both the archive's state and its own interrupt.

**Fix.** A repeated `launch` applies the workers' rule (`ArchiveStatus::LacksSecondCopy`). An interrupt gives 128 plus the signal, unless a worker has exited with 0.

**Test.** `test_interrupted_and_repeated_launches_do_not_hide_an_incomplete_archive`.
