# H2: Two workers of one machine outvote a healthy machine

**Found by** an independent model's test.

**How it showed.** After a dispute, the healthy worker was excluded once it paused, or once the faulty machine died.

**Cause.** Workers counted separately whenever the *reachable* replicas shared a machine, although the votes included lost workers. Failed updates counted workers always.

**Fix.** `IsMajority` counts workers only if every voter is on the stage's one machine. Microbatches, states and failed updates all use it. A majority within one machine
does not clear a suspect whose opponent is on another. Two workers of one machine no longer exclude a second machine whose update fails; the run stops, as with two replicas.

**Test.** Three cases of `CommitRuleTest.CountsTheWorkersOfOneMachineOnce`.
