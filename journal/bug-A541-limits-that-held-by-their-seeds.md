# A541: two simulator tests held only by their seeds

**Found by** a change of the first step, which [shifted their schedules](bug-A405-slow-start.md#two-tests-that-hold-only-by-their-seeds). The simulator charges a link for each byte of a header,
so one more byte in any message does that too. Neither test was changed. Traces of the failing schedules showed four faults of the scheduler.

## The gap after the loss of a site

`FixedBatchTest.ALargerClusterIsNoSlowerIfLinksLimitTheStep` allows three later steps, which is 9.8 s. Under another schedule, two seeds gave 10.7 and 9.9 s.

| cause | fix |
| --- | --- |
| Both remaining sites began the open step before the coordinator had chosen one. The other site's 20 microbatches stayed with it, so the step waited 5 s for an exchange of sums instead of 0.3 s for their repetition | Under shares that apply to started steps, a site without a share leaves the plan with its work |
| The standby site withdrew for its link. It had the leader, which lost its role by that, so half of the replicas never saw the order. Commits still waited for those, through new gateways: one step took 9.3 s | A worker follows that order from a former leader too |
| It withdrew after three waits, of which the first was the loss itself. Steps then take 0.8 s, and no recovery fits in three of those | In a large stage it takes eight waits, as long as a trial of `StandbySelector` with its transition |

With the fixes, the two seeds give 6.9 and 7.1 s: the loss comes 0.5 s after a commit, the peer timeout takes 1.9 s with the new plan, the step 0.9 s, and its totals 3.6 s.
The last fix costs five more slow steps before a large site withdraws.

## Three sites against one

`SiteChoiceTest.ThreeSitesAreNoSlowerWithSlowLinks` allows a ratio of 1.2. The selector had measured 0.51 s with all sites and 0.44 s with one, and still returned to all. It estimated a measured choice
from the present speeds, and a site's tasks look faster while it is a standby. In a large stage, a choice is now never estimated below its measured step. A site that has really become faster
returns with the periodic retry. Three seeds give 1.12, 1.04 and 0.94 against the leaders' site alone.

**Tests.** `LargeSiteLossTest`, and `SiteTrialTest.ASlowerChoiceDoesNotReturnForTheSpeedsOfItsStandbys`.
