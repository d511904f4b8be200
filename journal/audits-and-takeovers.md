# Audits during withdrawals and takeovers

## The problem

Withdrawals and takeovers were to leave the commit rule and the audits as strong as in release 0.3.1. A review of the manual found two cases in which they had not, and two
other weaker promises. Reading the code for their twins found three more. A stall is visible in `status` and an unaudited wrong step is not, so each conflict is decided for the audit.

| case | 0.3.1 | before this change | now |
| --- | --- | --- | --- |
| H230: the only possible auditor is in a crash loop | Commits wait; its test was an expected failure | It withdrew, and every step was unaudited | It stays, and commits wait |
| H231: one of two machines is cut off | It stalls, unless it has every stage | Half was no minority, so each took over alone | At most half take over only with every stage on two machines |
| H232: two machines restart while cut off | They stall | They knew no other machine, so they were a majority | The workers of the stored roster count, one machine each |
| H233: one of two auditors dies after a slow third has withdrawn | The third audits at once | The survivor was a lone replica, with up to 16 unaudited steps | It waits for the third, or for a guest |
| H233: a minority's second machine is still catching up | It stalls | The first had the same lead | A group without a majority has no lead |
| A230: two workers were down at the end | They wait | They took over and repeated the steps | Less than half wait, unless a running process has seen the missing stage |

`farpipe forget` now also removes a machine from the count, so the survivor of two continues once an operator says that the other is gone.

## Options that were rejected

- **Moving an auditor from another stage (H230).** Three working machines with room for one stage each cannot audit two stages.
- **Repeating the work on the same machine.** It finds no fault that recurs, which is the kind that audits are for.
- **Telling a dead machine from one that is cut off** by a refused connection. A firewall refuses too, and the survivor would be unaudited all the same.
- **Two machines for every takeover, also a majority's.** Only one side can be a majority, so no two histories conflict, and its lone replica is recorded like any other (H10).
  The survivors of a site would stall where they lack the memory for a second copy.

## What cannot be restored

- **A site that is cut off while it runs, and misses the end.** It sees exactly what the last surviving site sees, which must continue. It repeats the remaining steps with audits and
  the same digests, and its last line says that it knows of no second site. The same holds for half of the workers or more after a restart.
- **The bound of 9 steps for a site that has withdrawn.** The design gives it up for a slow link. A crash loop never had it: `SecondSiteLag`, which is unchanged since 0.3.1, starts anew whenever the replica is unreachable.
  A slow CPU does not make a replica withdraw, which `AReplicaWithASlowCpuStays` checks.
- **Two machines that each host every stage.** Either continues unaudited when it is cut off, as in 0.3.1: that is promise 4, and H10.

## Wrong guesses

- **"Only takeovers and drains commit ahead of the interval."** With that rule in the checker, 5 of 200 seeds of `simulate --lost-sites` failed. Before a replay the stages save the agreed step, and it then
  commits late, with all its copies. That is the third cause.
- **"The early saves end after three steps."** They end once two further steps are agreed, and updates run two ahead, so there can be four. They also began when a stage lost its replicas, even if those restarted at once.
  They now begin when a guest has the stage.
- **"`LagMeter` takes a slow auditor for a slow link."** A condition on the auditor's inputs changed nothing at speeds from 0.01 to 0.3, and was removed.

**Tests.** `WithdrawalTest`, `SiteLossTest`, and `ExemptionChecker` in every simulated run. No test fails without the fix of H232, or without that of a minority's lead.
