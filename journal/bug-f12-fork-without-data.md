# F12: A forked worker exits without its data

**Found by** an independent model's test.

**How it showed.** In a forked run, a worker of stage 0 that restarted before its data was mounted failed an invariant and exited 1.

**Cause.** It dials its peers while it waits, in case they have a later fork. The failure of such a dial started its node.

**Fix.** The node starts only when the worker waits for no resource.

**Test.** `test_a_forked_worker_waits_for_its_data`.
