# A510: a replica that computes alone behind a slow link never withdraws

**Found by** `test_a_replica_behind_a_slow_link_loses_its_stage` under stress, also without injected delays.

**How it showed.** The single worker of one site computed every microbatch, and each commit waited 3.5 s for the two workers of the other site to receive
its total. That lasted until the test's timeout. They alone need 0.1 s.

**Cause.** The order of the starts decides which site computes. `LagMeter` then found two of three replicas late, and never removes a majority.

**Fix.** If the late replicas are in one site, one of them has the state, and only one other replica exists, which hosts every stage, that one withdraws.
It stays if they would need longer to compute a step than a step takes now.

That did not suffice. A leaving replica keeps its stage until another has its newest state, but it got every new step, because only it had the parent. `StepPlan`
now gives a withdrawing replica no such step. The cost is one wait for the two totals by which it is ahead.

**The test's bound.** The test also failed on its limit of 6 updates of the slow worker, which assumed that all three start together. A worker that starts 1 s late
applies about 9 totals of its catch-up at once, in one wait. One that starts first computes steps itself. The limit now applies to the other updates, and the
simulator, which fixes the order, has the same limit for a worker that computes.

**A wrong guess.** Counting each slow total of a catch-up as a wait was built and removed: with real workers, the totals arrive together with the state.

**Test.** `WithdrawalTest.AReplicaThatComputesAloneLeavesUnlessTheOthersAreSlowerThanItsLink` fails without either part.

**Open.** In one stressed run, the worker withdrew but got no mirror within 180 s. The snapshot being mirrored was 10 s old at the end, and a transfer takes 12 s, so the
choice had changed. Inferred, not traced: each new leader chooses the newest snapshot, and the injected delays kept changing the leader.
