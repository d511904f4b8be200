# F60: A joiner with incomplete data rolls the cluster back

**Found by** an independent model's test.

**How it showed.** A new worker with the cluster's options, whose copy lacked a shard, forked again from step 271 to 10.

**Cause.** The fix of F54.

**Fix.** That fix is undone.

**Test.** `test_new_worker_with_incomplete_data_does_not_roll_back`.
