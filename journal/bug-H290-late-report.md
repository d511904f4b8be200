# H290: a late report made a current site look behind

One simulated seed committed a step on two disks of one site, although a second site had a current replica. It was lost with a change of timing, so the rule was read instead.

## It can happen

A commit may skip a second site only if that site's replicas are known to lack the last commit, C. A report counted as such knowledge if its sender had heard of step C - 1. But a replica that is
perfectly current reports "agreed C - 1, holds C - 1" in every step. Suppose that C commits with its second site's copy on another worker, and that this replica's next report is late. The leader then
takes it for lagging, and may issue the receipt of C + 1 with one site. Large stages batch their reports, which fits the seed's reserves. Two machines still hold the state, so it needs the loss
of that site too before anything is replayed.

## Options

| option | outcome |
| --- | --- |
| Require a report from after the last commit | Not built. Every commit beside a site that really lags would wait for a round trip to it |
| **Accept a report from one commit earlier only if the replica lacked the step that it knew to be agreed** | Kept. It waits only where the report shows no lag |

`ALateReportOfACurrentReplicaDoesNotWaiveTheSecondSite` fails without the change. It gives the reports to the leader's committer; no simulated cluster has shown the whole sequence again.

## Limit

A replica that really lagged may have caught up while its report was on the way. No rule can know that, and the stage's wait after 9 steps bounds it.
