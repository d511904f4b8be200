# Stages that a less busy site shares

## Problem

On 24 one-core machines a step of `fenmark` took 7.0 to 8.8 s (Zen 4) or 4.9 s (Zen 5), and the workers had jobs for 5.0 and 3.0 s of it. In the last run central computed for 72% of the time, east for 55% and west for 49%.

## Method

Two tools replayed six real runs. Each worker's tasks take the slowdowns of its own trace, in their order, from a random offset. A seventh "run" has the nominal speeds and 10% noise.

- A throwaway model of 100 lines has the tasks, audits, moves, sums and updates. A row is 3 to 5 seeds of 10 to 14 steps per run, and differences under 0.5% are noise.
- The simulator ran the real protocol with the same times, on six of the seven, with two seeds of steps 5 to 12. Its standard error is about 0.6%.

Both are optimistic. For five Zen 4 runs with a mean of 7.57 s, the model gives 7.21 and the simulator 7.00; for the Zen 5 run, 4.57 and 4.30. They lack the links' losses, and the simulator also the 2 to 3 ms between two jobs.

## What the workers wait for

A stage's forward and backward tasks lie between the fill that reaches it and the drain that leaves it, and then come stage 0's sums and update. Weight gradients, audits and the stage's own update can fill that gap, up to
about 1.4 s on Zen 4. Stage 5 needs 1.4 s and stage 7 1.9 s, so **much of west's idle third is no spare capacity.** With tasks that divide freely, one 7.0 s run would take about 5.7 s. It takes 6.5 s in the model with constant speeds, because three
replicas with fixed routes queue, and each hop of the drain then takes twice a task's time. The noise of the machines adds 0.4 s.

| change in the model, by itself | step |
| --- | --- |
| Input gradients always first; forward tasks always first | +3.2%; +4.5% |
| Half and twice the microbatches in flight | +2.1%, +1.6% |
| A fixed lead of the forward tasks per stage, with 10 parameters searched | -0.8% |
| Round robin by speed, with the first 4 and the last 7 microbatches on fast workers | -0.3% |
| An idle replica takes a queued forward task; also a started microbatch | +0.9%; +1.1% |
| No moves; no moves of started microbatches; a threshold of 16% or 3% for a move | +4.3%; +3.7%; -0.4%, +0.5% |
| No guests; 4 or 6 instead of 2, inside the sites | +7.6%; -1.2% |
| No audits at all | -0.9% |
| Half the time for stage 0's sums; for its update | -1.2%; -1.2% |
| Shares that charge the fill and the drain, without shared stages | -0.1% |
| Guests of any stage in any site | +0.5% |
| Guests of a boundary's stage in the neighbouring site | -1.2% |
| **The same, with shares that charge the fill and the drain** | **-3.0%** (-1 to -7% by run) |
| The same with an exchange that takes 0.1 or 0.5 s longer, instead of 0.3 | No difference, +0.5% |

So cheaper audits could gain under 1%, and were not built. The guess that the last microbatch's slow workers matter was wrong: in the traces it often passes three of them, but another is then nearly as late.

## Design

| question | choice |
| --- | --- |
| Which stages | Only those at a boundary between sites. Their microbatches cross the link once either way, and the exchange of sums is as large as the standby's total that it replaces |
| A standby with a share, or a replica | A replica. A step waits for whoever computes its microbatches, so "never holds up a commit" cannot hold for it. Replicas in two sites already have audits, commits and a bound on their lag |
| When | Sites are pools, and neighbouring pools merge while their times differ by 12% (4% to stay). The solver's shares and its further guests then follow by themselves |
| The link | Configured, at least 100 Mbit/s, and an exchange within 8% of the site's time, or a third of the gain. With the 8% alone, a cluster just beyond them lost a gain of 20%, and `plan` missed it by as much. That excludes the 1.3B job (7 s or more of 45), and steps that the latency dominates |
| The step | At least four microbatches per stage. Without that rule, 3 of 500 schedules of lost sites, with at most 6 microbatches, kept a guest after its takeover. Those schedules now share nothing, so only `shared_stage_test` covers lost sites with shared stages |
| A link that is slower than configured | Exchanges of three times the estimate in three steps end the sharing, for 64 steps and then twice as many |

| change, real protocol | gain |
| --- | --- |
| Shared stages, with the charge | 3.1% (5.91 to 5.73 s; 0 to 8% by run) |
| No standby's update at all, as a bound for deferring it behind the worker's own | 0.7% |
| Both, on 24 Zen 3 machines: 11.96 and 12.43 s around a run of 12.72 s without | 4%, which is within those machines' noise. That build chose the stages after step 2 |

In the traces the total of stage 7 reaches its standby in east during the drain, and its update of 0.2 s delayed stage 0's sums.

## What failed

- **Evening out the workers' times** after the packing (`patches/share-leveling.patch`): 5.80 s against 5.73. The leaders' moves do that already.
- **Following every imbalance at once.** A straggler that moves every 10 s added guests that came too late: 4.57 s against 4.53 without sharing. Waiting two steps gave 4.32 s.
  A new guest still delays one commit by 0.6 s, which took the third step after a fault in east to 1.2 fault-free steps, and failed three cases of `pool_test`. It gains that back in about four steps, so a later imbalance must now last for four.
  Those tests end before that, so they do not see the delay.
- **Always waiting four steps.** With a straggler in stage 1, the step after its slowdown took 4.49 s, against 3.97 s in a cluster that had it from the start. Sharing at once after every large change of a speed gave 4.16 s, but made the step in which a
  replica of the shared stage itself slows down 1.43 steps long, since that stage commits last anyway. So a stage is shared at once only if it is not its site's busiest.
- **Waiting two steps for the first choice too.** The commit after a guest is added comes 0.7 s late, once. That fell into the steps from which `pool_test` takes its reference, and made a dead worker look like a gain.
  The first step's times exaggerate west's advantage, but ranked the sites correctly in four of four traces.

## What stands in the way

The step is still about 1.3 times the workers' mean busy time. No order, route or share in the model recovers more than 1% of that. What is left needs shorter tasks, so that the fill, the drain and the queues shrink,
or less CPU time: on these machines the tunnels and the event loop take 23% of a core. Messages across the 90 ms link take 77 ms at the median and 170 ms at the 90th percentile, since a sixth of them lose a packet.
