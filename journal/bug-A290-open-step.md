# A290: the open step after the loss of a site in a large cluster

On 500 machines, no commit came in the 40 s after the west was cut off ([where the time goes](where-the-time-goes.md#500-machines)). The step that was open stayed on one or two workers.

## Causes

The guess was that the leader did not move microbatches to the guests. That was the smallest of three causes.

1. **The standby sent its state to all guests at once.** With 480 simulated workers, 49 transfers of 42 MB shared one core and all ended after 33 s, and the core had no time for tasks.
   That explains the 19 microbatches in 27 s on the machines.
2. **The standby kept its share of the whole step.** A stage of over eight replicas moves microbatches only off a replica that is far behind its share, and a started step gets no new shares.
   Moves began only by accident, when the transfers had slowed the standby's measured tasks.
3. **A new coordinator waited as at a start,** until no replica had joined for 3 s. The coordinator is in the last site by name, so it was lost with the west. The simulator's model is too small
   for that wait. Only the traces of 192 machines, with the first two fixes, showed it: all guests had the state after 6 s, and no task began before 10 s.

## Changes

1. In a stage that is taken over, a holder serves two fetches at a time, and each guest that has the state becomes a holder. A fetch that outlasts a step no longer counts, so a slow guest blocks nobody.
   With at most two guests per holder, as on 24 machines, nothing changes.
2. A share that is over twice the largest of the coordinator's newest shares no longer shields its replica from moves.
3. A coordinator that has timed steps does not wait for joiners.

| option that was not built | why |
| --- | --- |
| One fetch per holder | 27 holders would need 5 transfers' time instead of 6, but 5 reports and loads instead of 3 |
| Fewer guests at first | The later steps need them all |
| Apply the new shares to the open step | It would move started microbatches too, whatever the gain |
| Compare a share with the mean of the replicas | A healthy large stage concentrates its shares on a third of them |

## Measurements

The longest gap between commits, in seconds, when the west is lost. `CopiedFenmark`, with steps of 2.1 s:

| workers | wait of the start | before | without 1 | without 2 | without 3 | all |
| --- | --- | --- | --- | --- | --- | --- |
| 192, two seeds | 3 s, by a patch | 12.8, 13.5 | 12.7, 14.6 | 7.3, 7.8 | 9.9, 10.8 | **6.9, 7.7** |
| 192, two further seeds | The same | | | | 11.3, 10.3 | 7.6, 6.9 |
| 120 | None | 11.7 | | | | 7.3 |
| 192 | None | 13.5 | | | | 6.0 |
| 192, the east | None | 8.6 | | | | 6.6 |
| 480 | None | 35.1 | | | | **9.7** |

The second change matters where transfers are fast: in `LargeTakeoverTest`, the standby computes 5 microbatches instead of 31, and the gap is 8.8 s instead of 23.6.
The third can lose: with a wait of 1 s and 40 workers, the gap was 12.0 s instead of 10.6, because the standby then computes while it sends.

On 192 Zen 4 machines with steps of about 4 s, the first two changes gave gaps of 16.4 and 13.9 s. Two further runs had a machine with a failing network, and took 28.3 and 21.5 s.

## Limits

- **The target of 3 steps is missed:** the simulator has 2.9 to 3.6 steps on 192 workers, and 4.7 on 480. The takeover begins after about one step, the state spreads for one more, and the open step is then repeated.
  In the run with 480 workers, one worker was the standby of both stages.
- If the lost site had computed a step that was not yet committed, the guests repeat its audits beside the next step's tasks. That was so in the run of 28.3 s.
- Until step 8, a large cluster's middle site may have no standbys, because the step's time is only estimated. Its loss then replays from step 1: 32 s at step 7 on 192 simulated workers, against 6.1 s at step 14.
