# F520: a large minority could count as a fork's majority

**Found by** an independent model's reading of the code. It was confirmed in a unit test, and not with separate processes.

**Cause.** After 10 minutes the membership keeps the records of only 128 unreachable workers, and the roster listed only those. So 129 workers that were cut off from 500 were a majority.

**Fix.** `WorkerRoster` keeps an entry of each worker that it has lost, for the usual 24 hours, and stores and reports it.

**Cost.** One `RosterEntry` per absent worker. `status` still lists only those with a record, until a restart.

**Test.** `EvictedWorkersTest.RosterKeepsThemFor24Hours`.
