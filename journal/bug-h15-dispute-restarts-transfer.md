# H15: A dispute discards the third machine's state transfer

**Found by** an independent model's test.

**How it showed.** With a state that took over 80 s to cross the link, one faulty worker ended the run.

**Cause.** A dispute about a microbatch did not wait for a replica that was loading, and each repetition cancelled its transfer.

**Fix.** The dispute's timer waits while such a transfer advances, and a new epoch keeps the load of an agreed state.

**Test.** `DisputeTest.ADisputeWaitsForTheStateTransferOfAThirdMachine`. Its first version passed without the fix, because its defect also changed the states.
