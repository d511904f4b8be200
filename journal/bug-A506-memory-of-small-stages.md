# A506: workers of small stages exceeded their minimum memory

An independent model's tests found it.

**How it showed.** At the `--memory-mib` that they named, (a) a worker that stored copies of a large stage used 167 of 112 MiB, and (b) one with a standard model's codec and no layer 361 of 264.

**Cause.** (a) The room for blocks in transit followed the hosted stages only. (b) The update's workspace had no term for the codec's matrices, which have the full rank in a standard model.

**Fix.** (a) It follows the largest stage of the run. (b) The workspace has 48 such matrices, a number that comes from the measured peak with four threads; 32 were too few.

**Test.** `MemoryCheckTest.ASmallStageHasRoomForTheCopiesOfALargeOne` and `AStandardModelHasRoomForTheUpdateOfItsCodec`.

**Cost.** The minimum rises by up to 134 MiB for a stage whose state is below 128 MiB, and by up to 200 x hidden_size^2 bytes in a standard model.
