# S501: `stop` said that stopped workers may still be running

**Found by** `make stress`, in `test_stop_names_only_the_worker_that_it_missed` and `test_stop_ends_both_sides_of_a_partition`.

**Cause.** The asked worker exited 300 ms after it had sent the stop. A peer that was delayed for longer confirmed too late.

**Fix.** A worker stays for up to 5 s while a neighbour that it has told is connected and has not confirmed.

**Test.** `StopRequestTest.TheRequesterWaitsForTheConfirmationOfADelayedPeer`. Its first version passed without the fix, because a worker also waits for a neighbour that lacks the last commit.
