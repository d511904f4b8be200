# A25: A removed `checkpoints/` stalls a worker

**Found by** an independent model's test.

**How it showed.** A lone worker whose `checkpoints/` was removed committed nothing until a restart. `commits/` had the same fault.

**Cause.** Only `Store::Open` created the subdirectories.

**Fix.** A failed write creates its subdirectory again, provided that `metadata` is still there. Without it the path may be an empty mount point.

**Test.** `test_a_subdirectory_that_is_removed_while_in_use_is_created_again`.
