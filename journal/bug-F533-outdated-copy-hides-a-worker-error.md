# F533: an outdated copy of the data hid that the workers could not open theirs

**Found by** an independent model that tested the fix of F505.

**Symptom.** The workers had new token files, one of them still being copied. A `fork --set data.train=PATTERN` from a machine with only the old files exited with 0 and added none.

**Cause.** The workers' errors were dropped whenever the client could open its own files. Those were the run's, so the fork's check had no new data to open either.

**Fix.** Such a fork is refused with the workers' errors, unless a worker could open the data.

**Test.** `test_an_outdated_copy_does_not_hide_that_the_workers_cannot_open_the_new_files`.
