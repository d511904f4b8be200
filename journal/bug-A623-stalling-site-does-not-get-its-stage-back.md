# A623: a site whose worker keeps stalling may not get its stage back (open)

**Found by** `make stress` after the fix of A417. In mode `mixed`, three tests of `test_site_loss.py` timed out while they waited for a returned site to be the only host of its stage. That mode had passed before the fix.

**Cause** (inferred, not traced). That mode stalls a third of the processes for a quarter of their time, which exceeds the 20% at which a worker counts as stalling. `TakeoverPlanner` does not count such a worker as current, so the other sites keep the stage.
With `--max-delay-ms 80`, below the shortest stall that counts, 36 of 36 runs pass. The tests also pass in mode `fast`, and without injected delays.

**Open.** Whether the other sites should keep the stage was not measured. If they should, these tests need another condition under stalls; they are unchanged. There is no expected-failure test, because it depends on which processes are delayed.
