# An independent check of reserves, gateways, shared stages, relays and segments

A model that wrote none of the code made this check before release 0.4.0. It listed the promises from the requirements and the manual, ran real workers under faults, recorded
every command, reply and commit, and compared the record with the promises. It also reviewed the [changed tests](test-changes.md).

## Method

Each worker had its own network namespace, disk and machine name. Links between sites had a delay of 2 to 25 ms each way, and the relay's a rate of 4 or 10 Mbit/s. The models were tiny, and the
cores were overloaded by other work throughout, so times mean little. Seeded schedules killed, paused, wiped, drained and cut off workers, stages and sites, and sent `pin`, `fork`, `stop` and `verify`.
A preloaded library made a worker round wrongly from a chosen moment, in all its jobs or only in forward passes. `farpipe train` was the oracle.

| cluster | workers | how the mechanism was seen to be active |
| --- | --- | --- |
| Reserves, in one site, in the stage's own site, or with a stage in two sites | 15 to 17 | `status` showed workers without a hosted stage before each such fault |
| Gateways on a link of 200 Mbit/s | 36 | The victims were workers whose `relay` bytes had just grown |
| Segments and standbys, in three sites | 6 or 7 | Traces had `update_segment` jobs, and `status` named the standbys. Half of the other clusters had segments too |
| A shared stage | 8 | `status` showed guests outside their stage's site while all workers were up |
| A relay site | 6 | Only in a directed case with larger messages: its interfaces forwarded 3.6 to 6.3 MB in 6 s, before and after it was killed, paused and cut off. In the four schedules it hosted no stage, but hardly relayed |

## Promises

| promise | check | result |
| --- | --- | --- |
| B1 to B3, P1: every run has the digests of `train` | Each commit in each log, also of destroyed workers, and each export | Held, except for H270 |
| B4, P170: a group that has or can take over every stage advances | Commits during each fault, within 75 to 90 s | Held |
| P6: two machines computed each state, unless the stage had one reachable replica | The workers' `update` events against the first `commit` event | **Broken by H270.** The other unaudited steps had one replica and a standby, which is H10 |
| P7: two disks have each commit | The same for `save` events; the disks after the loss of one machine | Held |
| P28: a worker that two machines outvote is excluded | Its exit, and the digests | Held |
| P280: reserves return, and earn a lone replica no unaudited step | Faults of all replicas, of all but one, and of the reserves; a faulty survivor; a faulty reserve | **Broken by H270** |
| At most half of the machines commit only with audits, and neither of two takes over | A faulty machine cut off alone, with one or two others, as one of two, and as one of two in a half | Held |
| A stage waits for its withdrawn auditor | One of two auditors killed after a third behind 4 Mbit/s had withdrawn, and the other made faulty | Held |
| P172: a lost site's survivors continue from the step that `status` named | The lowest step that they computed again | Held in 41 of 42; see below |
| P240, P241: the loss of a guest or of a relay site changes no digest and stalls nothing | Faults of those workers and sites | Held. **M270** in `status` |
| A drain loses no computed step, pin or snapshot | The remaining disks, after the drained ones were destroyed | Held |
| P13: each site that the last line names has the final step | An export from each, after a machine was replaced near the end | Held |
| P74: `verify` fails only on a violation | During and after the runs | **Broken by H271** |

## Counts

28 schedules on five builds of the last changes had 281 actions, 809 machines and about 13,500 committed steps. 53 faulty workers were excluded, and 42 losses of a site were compared with `status`.
No schedule had a wrong digest; H270 needed a directed case. Three further cases cut off or killed one of two auditors, and one measured the relay.
Only two short schedules and the directed cases of H270 and the relay ran after the last fixes.

## Finds

| ID | find | state |
| --- | --- | --- |
| [H270](bug-H270-lone-replica-beside-reserves.md) | All replicas of a stage but a faulty one die, and it learns of that before the reserves. It commits wrong steps while they fetch the state | Fixed. Wrong commits in 4 of 9 runs before, and in none of 10 after |
| H271 | A cut-off minority replays with a faulty machine, the partition ends, and that machine is excluded. `verify` then reports its healthy partner's abandoned states as a divergence, for good | Open. `test_verify_abandoned_replay.py` is expected to fail |
| M270 | `status` shows a relay site's workers as `catching_up` for ever | Fixed. Their `sent_bytes` are still empty |

Two observations break no promise:

- In one loss of a site, the stage's guests in another site were one step behind the agreed one. The survivors repeated the three steps since the last commit, although `status` had named a later step just before.
  With a long commit interval that would cost more.
- With messages of 16 kB on links of 4 Mbit/s, the relay site carried under a tenth of the traffic, although the link limited the step. With 64 kB on 10 Mbit/s it carried a fifth to a third.

The review of the tests found five changes that were looser. Four are restored: the bound on a crash loop's commits, the exception for `verify` in the campaign of lost sites, the large job without segments,
and the three workers of the run with 4,000 snapshots. The old workload of `BalancedStagesGetNoGuestsAndRepeatLittleWork` is not. `SiteLossCampaign::CanContinue` is looser by design, as its row says.

## What the check got wrong

- H270 was suspected from the code, and the first 16 trials passed. The survivor must learn of the loss before the reserves do, and a worker stays reachable until its last neighbour
  has reported the closed session. Pausing the reserves or the survivor therefore delays everybody. The events of a trial without a fault showed one unaudited step; pausing a third worker first, and
  slowing the reserves' downloads, then gave wrong commits.
- A stage's last replica that commits for minutes beside a standby looked like a regression. Release 0.3.1 commits the same wrong steps (H10).
- Two schedules reported false violations. One destroyed an excluded worker that had the last copy of a snapshot. The other destroyed most known machines, so its final fork was rightly refused.

## Not checked

Separate machines, clusters above 36 workers, states above a few MB, divided updates, memory limits, disk faults and the archive. The bound of 9 steps for a second site was not measured, and no single worker of a relay site failed while it relayed.
After one partition of 36 workers had ended, steps took up to 36 s for three minutes. The test's own packet forwarder was short of CPU time then, and the cause was not isolated.

## The manual against release 0.3.1

No promise has become weaker since the [last review](test-changes.md#review-of-takeovers-drains-the-memory-budget-and-the-faster-kernels), which lists the earlier ones. Of those, the bound of 9 steps for a withdrawn site,
the waiting of a cut-off site that missed the end, and a majority's takeover on one machine remain. Retention also keeps only the origins that lead to the current run, where 0.3.1's manual said all.
Reserves leave the commit rule as it was, but a large stage now has fewer copies of its state than workers.
