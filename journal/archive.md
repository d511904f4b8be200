# The archive

## Problem

A run had no backup. Copies of live directories did not always restore, and after the loss of every machine the same commands began at step 0 (M205).
The archive has to work on stores without conditional writes, under partitions, and with any number of uploaders and deleters.

## Who uploads

| option | why not, or why |
| --- | --- |
| The stage's leader | It may not hold an older pin, so it would need orders and reports: two more messages. Both sides of a partition would upload |
| A field in each worker's flooded record | Every snapshot would flood once per worker, and change the membership's version |
| **Claims in the archive** | No protocol change, the same code in `train`, and it works across a partition. It costs two listings and two small writes per task |

None of the first two was built. A worker writes its claim, lists, and withdraws if it sees another. With a consistent listing that excludes exactly; without one, a stage is uploaded twice.
Claims are rewritten as blocks move, and not by a timer, so a holder with a hung disk loses its task. Others time a claim by changes of its version, so no wall clock takes part.

If each stage took the newest snapshot whenever it was free, two slow stages would never finish the same step. So a stage first joins any step that another has begun, and
begins no new one while a claim is live. A worker holds at most two steps back from its own retention for that.

## Format

Steps share no object. Each has its own copy of the commit log: 170 bytes a step with 8 stages, so 17 MB at step 100,000, against 16 GB of states for the 1.3B job. Shared segments
would need a garbage collector, and one damaged segment would spoil every step. Only the inputs are shared, and they are never deleted.

A step is complete if the listing has its manifest and all that it names. The manifest alone is not enough: a paused worker can write one after another has deleted the states.

Each state is read back before its receipt is written. That doubles the traffic, in the other direction, and costs egress fees. A server's own checksum would be free, but covers
neither a directory nor a store that ignores it.

## Retention

A step is deleted only by a worker that has seen a later complete step of the same lineage, so the newest complete step has no deleter. I first wanted to delete old incomplete steps
too. That is unsafe: one may complete between the listing and the deletion, while another worker deletes its predecessor. So the parts of steps that never complete pile up until a later one does,
with the alert `archive_behind`.

One race remains. A worker that listed just before a rollback's record arrived may delete the step that became the origin. Its holders upload it again, because origins are permanent on their disks.

## Side branches

The obvious use of `fork --output` is to run the branch with the main run's configuration file, and so with its archive. The branch's history extends the archive's, so it would have
become the current run there, and retention would have deleted the main run's later steps as abandoned. The record of a copied fork now has `is_side_branch`, and such a run
writes only to an archive that is empty or has it already.

## Restoring

| option | result |
| --- | --- |
| Restore only if no peer has a run | The first restored worker is such a peer, so the other stages would replay from step 0 |
| Always restore | A replacement in a running cluster downloads a stale state, and waits during an outage of the archive |
| **Restore unless a peer is past the archive's newest step** | After a total loss, no peer can be until every stage is restored |

That leaves cases in which the stages restore different steps: a damaged object, a stale disk, an outage that only one worker sees, or a stage whose workers never return.
One mechanism covers them all: during a replay, each stage's leader fetches the archive's newest intact step, if that is later than the replay's.

A restore that finds damage marks that version of the object. My first design deleted the receipt instead. A proxy that damages bytes in transit would then have made an intact
step invisible for good. A mark only steers retention, repairs and replays; a restore still tries the step, and removes the mark if it reads well.

A fork's record can arrive before its origin, so a restored log can end before the origin, which no directory did before. `train` broke an invariant on that in the first test. It now
extends the log as it replays, and both it and the workers compare the result with the fork's `fork_commit`.

## What the tests found

- A bucket that refuses deletions stopped all uploads, because each round deleted first. Such credentials are common for backups, so failed deletions are now only an alert.
- `launch` applied a fork's `data_overrides` to its whole configuration, and wrote that for its workers. A peer's record could so have set the command. It now takes only `[data]`.

An independent check then found ten more, each now with a test:

| bug | cause | fix |
| --- | --- | --- |
| R250 | A side branch waited for origins that it never had, and any run for a pin that nobody has | Origins count from the last side branch. A pin without a claim gets 4 s |
| R251 | A damaged tokenizer counted as present | Each process reads each version of an input once |
| R252 | A restart without `archive_keep_snapshots` deleted the only copies of old snapshots | A manifest records the setting. Steps up to the last with a higher one stay. Pins would have brought them all back to the disks at each restore |
| R253 | A fork of `cp -r` of a run took over the original's archive | A directory records its inode and path. One with neither adds no fork, removes no pin and deletes nothing. A copy at the same path on another machine is not detected |
| R254 | Retention deleted steps that a slow command had not reached | They stay until it has |
| R255 | Without the fork's record, a restore undid the rollback although the fork's steps were there | The keys of steps name runs too |
| R256 | The archive shortened only a replay that had begun, and one that needs deleted data never begins. `train` did not look | Leaders download as soon as a state is unavailable, and `train` before it replays |
| R257 | Once the main run had made a branch's fork too, the branch's next fork took over its archive | The mark of a side branch must be equal at every index |
| R258 | With one old disk and an outage at the start, the cluster continued an abandoned run for good | A worker follows the forks in the archive's first answer. Later ones are another cluster's, and must not roll a running one back |
| R260 | An upload that kept failing rewrote its claim, which others took for progress, so a finished run never exited | After three failures the attempts pause for longer than an exit waits |

## Cost

A thread at the lowest priority gets about 1.5% of a busy core, but can hold the allocator's lock while it is preempted. Instead the thread sleeps between blocks, by its own CPU clock,
to 1.5% of the compute threads after a burst of 0.25 s. The limit on bytes is a share of the configured link, because a worker cannot see whether its uploads and another worker's activations share a queue.

`benchmarks/measure_archive.py` ran `train` with two threads and two stages of 708 MB each (hidden size 2,048, AdamW), with and without an archive, on a heavily loaded machine.
The bucket was SeaweedFS on loopback, over HTTP. Each figure is one run.

| | directory | bucket |
| --- | --- | --- |
| CPU time to upload and read back one step of 1.42 GB | 2.0 s, or 1.4 s per GB | 4.5 s, or 3.2 s per GB |
| The archive's CPU time during 16 steps with a snapshot every 2, which it cannot keep up with | 2.2 s in 74 s | 4.9 s in 164 s |
| The same, as a share of the two threads | 1.5% | 1.5% |
| Peak resident memory above the run without an archive (about 4,000 MiB), in the two kinds of run | -5 and 6 MiB | 34 and 11 MiB |

At 1.5% of 8 threads, a stage of 2 GB needs about a minute of CPU budget, and about 40 minutes of its share of a link of 200 Mbit/s, with three stages in the site. So the link's limit decides.
Not measured: TLS to a real provider, and the goodput of separate machines whose uploads share a link with the activations.

## Keys and threads

All keys of an archive but those of `metrics/` start with `farpipe-1/`, where 1 is the format version. A location with a later version is refused. DIGEST is that of the object's
content, and structured content is in the canonical encoding. STEP is `INDEX-RUN_ID-NUMBER`, for the run that computed the step.

| key | content |
| --- | --- |
| `runs/INDEX-RUN_ID-DIGEST` | The records of runs 0 to INDEX. The highest INDEX here or in `steps/` is the current run. A manifest of that run stands in for a damaged or missing one |
| `inputs/DIGEST` | One object of `inputs/` with its reference, one record of `data_sources/`, or a command's `[data]` settings |
| `pins/NAME` | Empty, and named as in a state directory |
| `steps/STEP/stageS-DIGEST` | The state of stage S |
| `steps/STEP/receiptS-STATE_DIGEST` | That state's checkpoint record, written once the state has been read back |
| `steps/STEP/commits-DIGEST` | Consecutive commits. A step has all from step 1, so it shares no object with another |
| `steps/STEP/manifest-DIGEST` | `[history, commit, checkpoint records, digests of the commits' objects, archive_keep_snapshots]`. It is written last, and deleted first. A step is complete if it has this and all that it names |
| `steps/STEP/damaged-HASH` | Empty. A restore has found one version of an object damaged, so retention does not count the step, and its holders upload it again |
| `steps/STEP/command-done` | Empty. `checkpoint.archive_command` has ended |
| `claims/TASK/WORKER` | Rewritten every 3 s while that worker does the task. Others take over after 15 s without a change |
| `metrics/runINDEX/WORKER/FILE.OFFSET` | The records of a TensorBoard event file from that offset |

The archive is outside the protocol. Each worker's `Archiver` reads the state directory on a thread of its own, and coordinates with the others only through
**claims** in the archive. A claim only saves work: every write stores the same bytes whoever makes it, and a step expires only for a later one that is complete.
`ArchiveRestorer` runs before `RunSelector`.

## Details that the manual omits

- Uploads take about 30 MiB of memory. The limit of 20% of a link does not apply to a directory on site, and neither limit applies after the final step.
  A link without an entry in `cluster.links` counts as 100 Mbit/s.
- A worker keeps up to two steps beyond its own retention for their upload. After three failed uploads in a row, it waits 40 s, and then up to 320 s, between attempts.
- A finished run waits 2 minutes for a request that hangs, and 4 s for a pin to which no worker adds anything.
- A fork's record is uploaded first. If its origin has not arrived, a restore replays it from an earlier step, which needs that step's data.
- A worker restores its own stage, or all if it has no `--stage`. An interrupted restore continues at the next start. The run uploads a damaged object again.
- A worker that starts with commits does not wait for the archive, but follows a later fork that it finds there at its first contact. `train` only warns of one.
  Before a replay, both take the archive's newest step if that is later.
- If two conflicting forks or two new runs have written to one location at once, neither uploads.
- `archive_command` runs with a lower priority. Its worker deletes no step before the command has ended, and a finished run waits for it.
