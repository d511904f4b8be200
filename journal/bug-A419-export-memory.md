# A419: an export by address took up to 8.6 states of a worker's memory

**Found by** an independent model's tests of 074dfce0. [The work on the memory of exports](export-memory.md) had fixed it, and its script now measures 0.3 states.

**Test.** `test_the_minimum_holds_during_an_export`, which has no relay.
