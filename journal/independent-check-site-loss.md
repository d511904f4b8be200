# The independent check of lost sites and drains

A model that had written none of the code ran real workers under faults, and compared what they committed, reported and exported with
`farpipe train` and `farpipe verify`. Each worker had its own network namespace, machine name and tmpfs, with 15 to 25 ms between sites.
The scripts extend the load of replaced machines, and are not in the repository. The cores were heavily loaded, so nothing here measures a recovery time or goodput.

## Promises and results

| promise | check | result |
| --- | --- | --- |
| Every run has the digests of `train` (P1) | Every observed commit, each destroyed machine's log, and the files of each export | Held with correct hardware. With a faulty machine: H220, H227, and the limit below |
| Survivors take a stage over (P170, B4) | Sites and stages were destroyed or killed, and had to advance without a replacement, then with the returning or empty machines | Held, but for A226 |
| Both sides of a partition may continue, and agree | Partitions until both sides had committed; `pin`, `stop`, `fork` and the end of the run on either side | Digests and pins held. Forks: F221, F222, F228 |
| `status` says which loss the run survives (P172) | The run had to advance if it said so; other sites had different token files | Held. `resume_step` was not compared |
| A drain loses no computed step and hands over (P160) | `SIGTERM` to one worker, a stage, a site, all, and all in turn; during crashes, pauses, partitions, forks and the final step; disks were destroyed after `Drained`; `train` and `launch` too | M223, M224, M225 |
| Pins, origins and snapshots are kept | After every action, some disk had to hold each, unless the schedule had destroyed it | Held, but for M223 and M224 |
| `forget` accepts a vanished worker (P161); a crash loop stops nothing (P163) | Random schedules | Held |
| Memory stays within `--memory-mib` (P108) | `VmHWM` in four schedules with takeovers | Peaks of 39 of 63, 140 of 157, and twice at most 222 of 247 MiB |
| Divided updates change no digest | Seven schedules on a build that always divides | Held |

## What ran

Seventeen random schedules of 55 to 200 s destroyed 283 machines, and compared 3,342 commits and 49 exports. None had a wrong digest or export, or failed `verify`.
Six had `training.backward = "sampled"` and `compression.fold_bases = true`, and sixteen had a commit interval from 2 to 25.

| commit | schedules | reports |
| --- | --- | --- |
| 93111d53, 283a6f14 | 4, without drains | One stall, which was a cut-off worker's replay from step 0 |
| b558e590 | 3 | A226. Two alerts for drained workers whose stage had no replica, as documented. One handover of a step that a rollback had abandoned |
| 31215ca2 | 3 | M224 twice. One stall, which was a replay through four forks |
| a860b794, 208186a5, 934ef701 | 7 | None |

The script was corrected for the replay, the alerts and the rollback, and later for two documented changes: a lone machine takes nothing over, and a drain of all workers does not
say `Drained`. Nobody else has reviewed those corrections. Two seeds of `history_load.py` passed on a860b794. About twenty directed cases made all finds but A226.

## Finds

| ID | first seen on | what happened | repeated check |
| --- | --- | --- | --- |
| H220 | 283a6f14 | One cut-off machine took over all stages, turned faulty, and committed wrong steps. On its return all six workers exited with status 1 | Passed on 5b42460a |
| F221 | b558e590 | After the loss of stage 0's site, every fork was refused for lack of the data | Passed on 9df49000, with `--fork-at` |
| F222 | b558e590 | A cut-off site forked at its step 53 without `--fork-at`, which rolled the others back from 276 | Passed on 9df49000 |
| M223 | b558e590 | All old machines said `Drained`, and the pin of an abandoned run was gone with their disks | Passed on 9df49000 |
| M224 | b558e590 | A stage's only holders said `Drained` after 0.5 s if the others were cut off, restarting or out of space | Passed on 9df49000 |
| M225 | b558e590 | The last line named a drained site as a holder of the final step, so the only copy could be released | Passed on 5b42460a and 9df49000; it is a race, which was seen once |
| A226 | b558e590 | After most workers had drained, the rest waited 43 s for a takeover | Not confirmed. The wait did not recur in seven later schedules, but two directed cases never reached its condition |
| H227 | b558e590; also before takeovers | A suspect died before the third result, and the total with its wrong terms committed, in 3 of 3 runs | On a860b794 and 9df49000, 18 kills and drains after a recorded suspicion gave no wrong commit |
| F228 | 5b42460a | One cut-off machine that held the other stage as a standby forked at its step 34 without `--fork-at`, which rolled the others back from 162 | Failed again on a870e19f, and passed on 934ef701, also without `--stage` |

**A faulty machine that dies at once can still leave a wrong commit.** H227's first script makes a replica faulty within a step, after its first microbatch, and kills it 20 ms after its
update. After the fix it still failed in 2 of 3 runs, of six machines each. No worker had recorded a suspicion of those two machines, so no audit had seen the error. That is the
limit of audits that are [a sample](../docs/guarantees.md#assumptions), and `status` shows only an unreachable worker.

## Not checked

- A division by the unmodified program. Under `launch`, three throttled replicas with updates of several seconds never divided one in two runs of 16 steps, which had the digests of `train` under kills, pauses and drains.
- Power losses, control groups, `/readyz`, the withdrawal behind a slow link, and states above about 120 MiB.
