# H1: A stage whose replicas share a machine is never audited by another

**Found by** an independent model's test.

**How it showed.** Two workers of a faulty machine hosted one stage, three other machines were reachable, and 50 wrong steps committed.

**Cause.** The hosting solver counts workers. Only a suspicion made the coordinator look at machines.

**Fix.** A stage with several hosts on one machine gets a host on another, through the function that recruits auditors. With `rebalance_delay_ms = 0` only workers without
`--stage` are eligible. It costs one more replica of such a stage. A stage with a single host gets no second one (H10), nor does one for which no other machine has the memory.

**Test.** `DisputeTest.AStageWhoseWorkersShareAMachineGetsAnAuditorOnAnother`. Its first version passed without the fix, because the stage got a guest for speed.

**The same mistake after a restart.** A model's review suspected it, and the simulator confirmed it. The first commit waited for `--join` only if a worker had met no other
worker. Two workers of one machine meet at once, so they committed unaudited steps before their first session with another machine. The leader now counts machines.
Cost: a restart on a single machine waits up to 5 s if an address in `--join` is down. The test is `SecondSiteTest.TheWorkersOfARestartedMachineMeetAnotherMachineBeforeTheyCommit`.
