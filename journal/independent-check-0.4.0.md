# The independent check of release 0.4.0

A model that wrote none of the code listed the [promises](promises.md), ran real workers under faults and concurrent requests, recorded every
request and reply, and checked the record against the promises. `farpipe train` with the same forks was the oracle.

No commit, checkpoint or exported model had a wrong digest. Of eight finds, two could lose a pin, one lost uncommitted steps, and one put wrong lines into a report.
Six are fixed. The second round, on the final sources (14c1d058), found no lost data and no wrong answer.

## Method

The scripts extend `history_load.py` and `history_checker.py`, and are not in the repository. A cluster had 4 to 12 workers in two or three sites, each behind its own proxy,
and a tiny model. Each seed drew the placement, the commit interval, the retention, the optimizer, an archive directory, and whether release 0.3.1 began the run and forked it.
Clients sent `status`, `/metrics`, `pin`, `fork`, `stop`, `export`, `evaluate`, `generate` and `verify` throughout. The machine's load was mostly 100 to 290 on 32 cores.

| schedule | faults |
| --- | --- |
| General, 70 s | Kills, pauses and partitions; empty, old, mixed and damaged disks; disk errors, hangs and crashes at a write; drains, after which each disk that said `Drained` was deleted; lost sites, in round 2 also with a survivor's failure during the takeover; ten kinds of faulty hardware; archive outages; the loss of every disk |
| Power loss, 70 s | Each state directory and the archive on its own ext4 image, which was shut down without flushing its journal; crashes at a write, and disk errors |
| End of a run | One or two faults around the final step. Each exit with status 0 was compared with the disks at that moment |

| count | round 1, on three builds | round 2 |
| --- | --- | --- |
| Schedules: general, power loss, end of a run | 114, 25, 116 | 73, 14, 96 |
| With an archive; begun by 0.3.1 | 114; 48 | 64; 28 |
| Requests | 77,609 | 43,133 |
| Successful forks; pins and removals; reads of a model | 967; 2,911; 11,363 | 459; 1,474; 6,187 |
| Faults | 1,976 | 1,145 |
| Drains, and the disks deleted after them | 277, 311 | 178, 194 |
| Lost sites; losses of every disk; power losses | 156; 58; 248 | 172; 26; 123 |
| Faulty workers, and those that were excluded or exited | 73, 57 | 32, 27 |
| Logged commits in the final directories | 464,949 | 236,066 |

The checker reported each of 17 errors that were planted in real records, and the check of a run's end reported two more. Two further schedules had an invalid configuration, and are not counted.

57 directed cases passed on the final sources. They cover drains beside failing disks, paused workers, forks and new pins; rolling replacements; rollbacks of 0.3.1 that workers missed;
forks of a restored directory; pins that the archive confirmed; three takeovers on 36 workers with gateways; and `evaluate` while retention deleted the step of a large model.

## Finds

| ID | promise | find | found by | state |
| --- | --- | --- | --- | --- |
| A300 | P160 | After any exclusion, no drain committed its computed steps | Schedules | Fixed |
| F301 | P304 | `SIGTERM` during a fork that undid a rollback put the fork's commits into the earlier run's `commits.jsonl` | A schedule | Fixed |
| M302 | P300 | A worker said `Drained` although only draining disks had a pin, if their reads failed or they hung | A directed case | Fixed |
| A303 | P26 | An empty worker with an archive exited with `bad_function_call` after a failed `fsync` | A schedule | Fixed |
| F304 | P300 | A fork ended a drain at once, without the advice to keep the directory | A directed case | The line is fixed. There is still no handover |
| M305 | P300, P67 | For 5 s after the pin of an abandoned step, a drain did not hand it over, and `status` raised `pin_lost` | The alert in a schedule, and then a directed case | Fixed |
| S306 | P92 | `export` by directory failed while a fork abandoned the step that it had selected | A schedule | Open, with a test |
| A307 | P27 | The empty replacement of an excluded worker is refused under the old name if it restores from the archive first, because the restored commits count as earlier use | Two schedules of round 2 | Open |

A307 came after the tests were frozen. To see it, exclude a worker, hold the run at an archived commit, and start an empty worker with that name.

## Reports that were no violation

The checker flagged 31 schedules, each of which was read, and a few more that passed once it accepted drained workers and a last line that names the archive.
Those that showed none of the finds had these causes. The checker was changed to accept several of them, and nobody else has reviewed those changes.

- A `pin` or a removal whose reply was lost had taken effect.
- An origin expired while a rollback abandoned it, and a later fork returned to its lineage. The manual says so.
- The schedule had destroyed the last copy of a step, or a pin had warned that it came too late. The run then rightly exited with status 5.
- An empty worker did not list workers that it had never met, or a suspended one obeyed a `stop` after the others had restarted. A `stop` during a switch asked to be repeated.
- One run diverged, as `train` did at the same step. Another replayed from step 0 through its forks, which outlasted the limit of 90 s.

`history_checker.py` itself expects a drained worker in `workers`, and not in `departed_workers`, so it can report that falsely.

These limits break no promise, but may surprise:

- An empty worker that restores a finished run from the archive, and meets no peer, knows of one site only. It exits with status 0, and says that the final step is only in that site.
- While an abandoned pin is lost, no drain completes: each takes the whole grace period, and says to keep the directory.
- The pins that a migration adds are not archived, although the last line of a run says that the pins are.

## Spot machines on real processes

Both targets had only been simulated. These runs used `fenmark`'s model, 24 workers and links under `launch`, on fae7f2dd. To fit ten cores, sequences had 256 tokens and every speed was multiplied by 0.4,
which gave steps of 4 to 6 s. Other work loaded the machine to 40 to 160 on 32 cores. Both runs passed `verify`, and had equal digests for their 15 common steps; `train` confirmed the first 9.

All replicas of a stage got `SIGTERM`, and their disks were deleted. `checkpoint.commit_every` was 10, since the default of 1 leaves nothing to lose. **No computed step was lost.**

| stage | last commit before, and computed step | commit after the drain | seconds of the drain | seconds from the signal to the next step |
| --- | --- | --- | --- | --- |
| 4 | 0, 4 | 4 | 1.8 | 5.4 |
| 0 | 6, 8 | 8 | 2.5 | 6.4 |
| 7 | 10, 12 | 12 | 1.7 | 8.3 |

In one run, blocks of 10 steps alternated between no fault and one machine that was killed and replaced at once by an empty one.

| block | seconds |
| --- | --- |
| No fault | 48.9, 41.2, 56.2, 59.5, 58.3, 48.7 |
| One replacement, between those | 41.1, 51.2, 58.2, 61.9, 64.5 |
| Its goodput, against the mean of its two neighbours | 110%, 95%, 99%, 95%, 83% |

That is 95% in total, which is the target. The blocks without a fault differ by far more than 5%, so **this neither confirms nor refutes it**. The 1.3B job was not measured.

## Not checked

Separate machines, buckets, clusters above 36 workers, large states under random faults, memory limits, `forget`, `/readyz`, withdrawals behind slow links, divided updates, directories of
releases before 0.3.1, and loss figures. Faulty hardware was wrong from its start and always had a second replica, so the limit H10 was avoided. The bound of 9 steps for a second site was not measured,
so the last change to that rule was checked only through digests and progress. `plan`'s last changes were only run, and its predictions not compared.
