# A303: an empty worker that could not record a fork ended with `bad_function_call`

**Found by** an independent model's fault tests.

A worker whose disk fails still follows a fork, which travels in memory. After that restart, the restore from the archive took the empty directory for a new worker, and called the check of a new worker's arguments,
which a worker with a run did not have. The restore now uses the history in memory if the disk's is shorter, and every worker has that check.
The second change alone would have sent the worker to record the archive's history, which it has already.

**Test.** `test_archive_workers.py`.
