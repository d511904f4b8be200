# A240: the 1.3B job replayed every step after the loss of a site

## What happened

Central was cut off after step 4. Stage 5 had no current standby, so all stages replayed from step 1, and nothing was committed within 447 s ([the run](separate-machines-0.4.md)).
The simulator had predicted 2.6 to 5.1 steps' time, but with a step of 93 s, in which the links had time to spare, and with a loss after step 15.

## Causes

1. **Too many bytes.** A standby collected its totals (280 MB per step; 410 for the last stage), and also fetched each committed state (147 MB per step). A site has three stages and two
   links of 25 MB/s, so one link has two standbys: 855 MB or 34 s per step.
2. **Standbys were chosen too late.** Those bytes did not fit the step that the planner estimated at the start. So the standbys of stages 0 and 5 were added after step 2, when they
   could no longer compute their state. In both real runs they fetched 1.5 to 2.4 GB for 140 to 170 s, beside the other totals.
3. **A race dropped the state that the takeover needed.** The simulator found it. If a site is lost while a total is on its way, the survivors must repeat one step from the state before the agreed one.
   A promoted standby's leader publishes its summary before it has that replica's report, so for a moment the stages had no step in common. That set `standby_step` to 0,
   every survivor dropped that state, and the run replayed from step 1, in 347 s. It can hit any run that does not save every step.

## Fixes

| change | effect, simulated |
| --- | --- |
| A standby applies every total, [one segment per job](segmented-update.md), between its worker's tasks, which preempt it. The mode that collected totals is deleted | The busiest link carries 550 MB per step instead of 855. Without guests a step takes 42.7 s with standbys and 42.8 s without, as means of three seeds |
| Its totals are entropy-coded, and travel in the background class | Not simulated. They no longer precede a codec version |
| A replica keeps the earlier state while the common step is behind the base step | The step of the loss takes 152 s instead of 347, and its commit follows 3.5 steps' time after the loss |
| In the first step, a large stage's standby is admitted with the limits of an existing one, against 1.5 times the estimated step | With a step of 28 s, three stages had no standby in step 5. Now all have one from step 1, and the commit follows the loss after 4 steps' time |

Collecting had been chosen when an update took 12 s and could not be preempted. A stored run with one segment per stage still applies its totals whole, and tasks wait for that,
which once cost a simulated 9% with an update of 12 s. Its standbys are admitted all the same. A `fork` that sets `optimizer.clip_group_parameters` ends that cost.

## On machines

With the first three changes, central was cut off after step 8 on 24 Zen 4 machines. The next commit came after 110 s, or 2.4 steps' time, and the following step took 73 s. That is one run.
The standbys' updates and the entropy coding added 5% to the CPU time. The run also showed two defects:

- Four standbys moved to another worker of their site, and three of them fetched their state across the link, for up to 83 s. The probable cause is the rule that moves a standby
  off a straggler, which expects the state on that site's disk. It no longer applies to large stages. That cause was not confirmed.
- A standby's first segments left while the replicas were still exchanging theirs, which [slowed that exchange](segmented-update.md#on-machines).

## Options that were not built

- **Totals rounded to 8 bits** would halve the traffic. A faulty source's rounding could not be verified, so a promoted standby could use them only for agreed steps.
- **Relaying through the idle east-west link** gains nothing: that link has two standbys too.
- **Replaying only the lost stages,** from boundary messages that the survivors keep (130 MB per boundary and step), would make a replay three times shorter. It needs a second kind of step.

## Limits

- Two totals and a boundary's activations take about 22 s of a link of 200 Mbit/s. With a step of under about 24 s, one stage per site has only mirrors.
- A standby that must fetch its state, after its machine was replaced, gets only the link's spare time: about 3 steps of 44 s, and 7 of 30 s.
- In both cases, the loss of that site replays up to a commit interval at 1.4 times the step, which misses the target of 10 steps' time.
- **The third cause was not gone (H275, [fixed since](bug-H275-summary-before-the-standby.md)).** On c67b0c5c, `TheLargeJobHasAllItsStandbysBeforeItsFirstCommit` failed with cluster seed 1, and passed with 2 to 4. Every standby had step 3, and step 4 was agreed.
  2 ms after the takeover all stages loaded step 0, and the promoted standby of stage 3 lost its state. Probably the common step was 0 until its report arrived, and `RunTracker` does not wait before a short replay.
  The test passes again only because the timing has changed.
