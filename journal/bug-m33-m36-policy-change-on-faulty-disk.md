# M33, M36: A change of `[checkpoint]` on a faulty disk

**Found by** an independent model's test.

**How it showed.** A snapshot that was unreadable at that start got no pin. A worker with a full disk did not open its store.

**Cause.** The pins were chosen from the headers that had been read, and were written by the job that opens the store.

**Fix.** The steps come from the files' names. A worker plans the change without a write, keeps its steps, and retries the writes with its store open.

**Test.** `test_a_snapshot_that_is_unreadable_during_the_change_is_pinned`, `test_a_full_disk_serves_its_checkpoints_and_records_the_change_later`.
