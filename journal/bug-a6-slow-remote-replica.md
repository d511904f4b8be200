# A6: A replica behind a slow link sets the rate of commits

**Found by** an independent model's test.

**How it showed.** A third replica behind a link of 1 Mbit/s took a run from 18 commits per second to 0.2.

**Cause.** If a second site has a stage's last commit, the stage runs at most 9 steps ahead of that site. A standby computes nothing,
but still receives every step's total over its link.

**Fix.** The replica withdraws: it stops hosting its stages, so the commit rule, which is unchanged, no longer counts it. Its site keeps getting the mirrors of snapshots.

| question | choice | rejected |
| --- | --- | --- |
| What shows it? | The time for which the stage can compute nothing more, lacks its receipt, and a site lacks the total (`LagMeter`) | The link's rate: it may be unconfigured, and short samples mislead. Any wait for the site: that was built first, and also removed replicas with a slow CPU or disk, whose copies two tests of `SecondSiteTest` require |
| Which waits count? | Those over 0.5 s, if three of them take two thirds of the time | A share alone: with a tiny model, any round trip is most of a step. Consecutive steps: the bound of 9 steps makes a wait only every tenth |
| Who acts? | The worker, as it does in a crash loop (`Withdrawal`) | The coordinator: it may be that worker, or change, and its orders expire |
| Does it follow the totals? | No: the totals are what its link cannot carry | |
| When does it return? | After 5 minutes and 64 steps, doubling; at once if the stage would lack an auditor | Steps alone: 64 short steps are less than one transfer |

With real workers in network namespaces, limiting the third replica to 1 Mbit/s took the run from 14.5 to 10.7 commits per second, measured from 10 s to 50 s
after the change (one run, on loaded cores).

Counting only the wait for totals missed a stage with one replica in each of two sites. Without a share, the second still waits for the inputs of its audit, so the
trial of a standby site gained nothing, and both went on exchanging sums, at 10 s per simulated step. That wait counts too.

At most half of a stage's replicas withdraw for their link. With 150 simulated workers on links that limit the step, two of three sites withdrew, which shortened the step
from 1.65 to 1.04 s, but lengthened the gap after the loss of the third from 9 to 29 s. Ignoring the waits of the first 6 steps was tried first: the gap was 68 s.

A stage whose only possible second machine is behind the slow link still waits for it. Audits come before speed.

**Test.** `test_a_replica_behind_a_slow_link_loses_its_stage` and `WithdrawalTest`.
