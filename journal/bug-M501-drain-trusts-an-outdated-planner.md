# M501: a drain handed over nothing if its planner was still fetching the commit log

**Found by** an independent model's test of da3f1770, without any fault. Machines were replaced one after another, each after "Drained". A stage lost its last commit, its snapshots and a confirmed pin.

**Cause.** The planner, a stage's leader or else the coordinator, selects the needed states by its own last commit. A new worker that had fetched 256 of 2,500 records found none, and reported the handover as complete.

**Fix.** The report names the planner's last commit. The draining worker accepts it only if that has reached its own: the commit at the start of the drain for a leader, and the current one for a stage without a leader.
The current one would be a moving target while the run commits.

**Test.** `SurvivingStatesTest.ADrainWaitsForAPlannerThatIsFetchingTheLog`. My first versions passed without the fix: an early snapshot or an ordinary second copy kept the planner busy until it had the log.

**Twin (read, not reproduced).** The report also went to workers that were not draining, which could have taken it for their own later drain. Only draining workers get it now.
