# Guests that noise has added

## Problem

On 24 Zen 5 machines, `fenmark` was faster with `rebalance_delay_ms = 0`, which turns guests and standbys off: 4.89 s against 5.35 with synchronous steps, and 4.15 against 5.20 with 32 delayed microbatches.
Each is one run from step 3 on, and equal runs differ by about 5%. The default runs had 38 to 46 updates per step, of which 24 are home stages and 8 standbys.
Each further replica added 0.6 to 0.8 s of job time to the cluster, two to three times its update and audit. The rest is probably its sums in the tunnels.

## Cause

The traces show up to 6 guests in step 2, and 7 to 14 by step 7. The solver runs ten times a second, on speeds that vary by 25% from job to job. A guest that any one round wanted stayed for a minute, and for longer
if any later round wanted it too. And two things besides a slowdown counted as a large change, which adds guests without charging for them. That they fired in these runs is inferred, since no trace records it:

- A worker that became 2.5 times faster. Half-speed workers took 0.5 to 1.9 s per microbatch in step 1, and 0.3 s later.
- A stage whose fitted work changed by 1.5. The fit comes from the guests, and a guest with one microbatch packs its weights in that one.

## Fix

A large change is now a slowdown, or a change of a stage's work that three workers have measured. `GuestGate` admits other guests if they gain 25% after their costs, or if every round of three steps has wanted some. It defers nothing for two steps after such a large gain,
or after a change of the number of workers or of a stage's sites, which includes the start.

| synchronous runs on those machines | step, s | updates |
| --- | --- | --- |
| Before, in three runs | 5.29, 5.35, 5.52 | 42, 38, 43 |
| Standbys only | 4.88 | 32 |
| Guests inside the sites only | 4.48 | 31 |
| Neither | 4.75, 4.89 | 24 |
| No large changes, three times the charge, no shared stage | 4.71 | 35 |
| The gate, deferring the first choice too and ignoring changes of work | 4.94 | 35 |
| The same without a shared stage | 5.60 | 37 |

So the gate has fewer guests, but **these single runs do not establish a shorter step.** A few guests do pay. The final rule was not run on machines for this entry.

## What failed

- **Deferring the first choice, and that after a lost worker.** A dead worker of stage 0 then left 70% of the goodput, and seven simulator tests failed.
- **Deferring the guests that follow a large gain.** The estimates show a slowdown piece by piece, so the second guest of a slow stage came three steps after the first.
- **Ignoring every change of a stage's work.** A last stage that was twice as slow as estimated then got four guests per site, where its test expects five.

## What is left

A guest is removed only if the site's time stays within 3% of its best, so one that no longer pays its cost stays. The solver does not see the CPU time of a replica's sums.
