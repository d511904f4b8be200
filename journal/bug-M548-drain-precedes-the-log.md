# M548: a drain named a step that no staying worker had logged

**Found by** an independent model's test, with emulated power losses.

**How it showed.** The staying workers had slow disks, and lost power just after "Drained after step 175". Without the drained disk, the run continued from step 150.

**Cause.** The drain waited for the states on the staying disks, for its own log, and then for a fixed 300 ms.

**Fix.** While a worker drains, each one tells its neighbours the end of a staying worker's synced log (`DrainUpdate`). The drain waits until that reaches its commit, and names no later step.

A test of the first version found that a drain used its whole grace period if its only neighbour's disk failed. Neighbours now pass on what they were told.

**Limit** (read, not reproduced). A worker that begins to drain during another's drain may take the end of its own log for a staying worker's.

**Cost.** A drain waits for one more sync of the fastest staying disk.

**Test.** `DrainTest.AWorkerThatStaysHasLoggedTheStepThatTheDrainNames`.
