# M41: A worker drops the records before a peer's gap

**Found by** the simulator.

**How it showed.** Seed 2172: a new worker's log lacked step 3, although only step 4 was damaged in its peer's.

**Cause.** Skipping a gap evicted the known records that the local log did not have yet.

**Fix.** They are appended together with the first records after the gap.

**Test.** `make simulate`, whose checker allows a log to lack only damaged records.
