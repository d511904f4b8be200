# A line of forks is one history

## Problem

Release 0.2.0 treated a fork as a new store: the switch moved every checkpoint, pin and curve to `parents/N/`, which no protocol code read, and
the simulator never forked ([forks.md](forks.md)). Twelve scripts that steer a run as the manual describes each reproduced a fault:

- The origin was not mirrored, so the loss of a site after a fork stalled the run for good.
- Replacing the machines one at a time lost every snapshot before a fork, and lost pinned steps even without one.
- A fork dropped the pins and hid the curves, and `rm -r parents/0` deleted pinned states.
- After a change of weights from [3, 1] to [1, 3], both sources' positions were derived from the new weights, so one repeated and the other skipped.
- An extension took the configuration file's learning rate, and so undid a live fork. The advice after a divergence kept the bad fork's settings.
- A fork that a worker could not run was recorded, and that worker then exited at every start.

The shared cause is that retention, mirroring, the data position and the settings each knew only the current run.

## The store

| option | result |
| --- | --- |
| Teach retention and mirroring to read `parents/` | Every path that names a checkpoint needs a run index, and `rm -r parents/0` stays dangerous. Not built |
| Drop `parents/`, and keep abandoned steps in the store | The protocol would need several states per step, and `export parents/0`, which the manual documents, would break. Not built |
| **The store keeps the line; `parents/N/` is hard links** | Chosen. Mirroring and repair needed no notion of a fork, only origins that are snapshots |

The switch used to rename first. It now links and copies first, and removes afterwards, because the simulator's file system does not make a rename between
directories atomic across a power loss, and POSIX does not either. It runs inside `Store::Open`, so a failed disk is retried like any other.
The history passes `exec` in a pipe: before, a worker whose disk had failed could not follow a fork, although it is owed a part in progress.
A memfd was tried first, and failed under the file size limit with which `launch` emulates a full disk.
`forks.json` has a second copy, since the simulator damages random files and nothing else says whose checkpoints a directory holds. If the
newest record is damaged in all its copies, the worker asks its operator, and the simulated operator wipes the disk.

A pinned step that a rollback abandons stays on its machines, in `pinned/N/`, but is not mirrored again: it is not in the line.

**A wrong turn.** Keeping the `retention` file across a fork made every fork pin all snapshots. A state's size includes its definition's text, so
`history_mib / size` fell by a few, which read as a narrower policy. The counts are now compared only up to the longest possible history.

## Pins

| option | result |
| --- | --- |
| One counter per step, odd if pinned | A pin on a directory that missed a pin and its removal loses against that removal, silently |
| Wall-clock versions | Wall clocks must affect nothing |
| **A set of tagged pins and removals, one empty file each** | Chosen. Merging is a union, so the command and the worker need no lock |

A random tag for the automatic pins after a change of settings would have made one entry per worker and step, so those derive theirs from the two
policies. Pins and origins have a mirroring slot of their own: on a link that is too slow for all snapshots, the shared slot is never free.

The first version of the command returned once its file was written. The test that replaces every machine then killed that worker before it had read the
file, and the pin was lost. The command now waits until a neighbour has sent the pin back.

## A lost origin

| option | result |
| --- | --- |
| Stall, and advise an earlier fork | Committed steps could be lost, and the simulator would need an exemption from progress |
| Commit nothing before the origin is mirrored | Narrows the window, at the price of a whole transfer after each fork. A later loss of both copies still stalls |
| A definition per step inside `Node` | Every plan and cache depends on the number of microbatches |
| **Restart in the earlier run, replay to the origin, and restart in the fork** | Chosen. It reuses the fork's restart and the ordinary replay |

The handshake carries a counter and the run that is being computed, and the greater value leads. Nothing is stored: after a restart the workers decide again. Only
the leader of stage 0 changes it, after opening the earlier run's data, so that missing data cannot strand a cluster whose holder is about to return. Going back
waits 8 s longer than a replay does, since a holder needs time to follow the previous restart.

## Data positions

A fork that changes the mixture records each source's digest, shuffling key and token count in its definition; one that does not copies its parent's record.
So an unchanged fork keeps the unbroken run's losses, and forks of 0.2.0 keep their digests. The parent's weights are needed and are not in its definition,
so each directory records the sources of all data that it has used. For a directory of 0.2.0 they are read from the data once. If that data is gone too, all
sources start anew, and the fork's description shows it. A source is its token sequence: files that are added to a pattern make a new source.

## Which settings a fork takes

| option | result |
| --- | --- |
| Only `--set` counts | Editing the file and adding `--fork-at`, which 0.2.0 documents, would do nothing |
| `--set` counts if it follows `--fork-at` | The order of options would silently decide the learning rate |
| Record the previous command | Absent in directories of 0.2.0, and still ambiguous for a deliberate return |
| **A file's value that a fork replaced is ignored; the same in `--set` is refused without `--revert`** | Chosen |

The cost: a user who edits the file back to an earlier value gets a note instead of the change.

## Stopping

A stop makes every later step a checkpoint step, and ends the run once the step that was agreed at the request is committed. Saving that step's own states would
spare one step, but its record has already been flooded as not durable, and replicas drop a state as soon as the next is agreed. With a commit at every step, nothing changes.

## Simulation

Every third seed runs a second campaign, so that no existing seed's faults changed. It has up to four forks, of any committed step of any earlier run, retained or not,
announced to some workers only, with pins and all the other faults. No fault excuses it from progress.

About 10,000 campaigns with forks found three faults that the end-to-end tests had not:

| seeds | fault | fix |
| --- | --- | --- |
| 8 | The switch copied a damaged log's intact records without the damage, which moved them. The repair of the gap relies on their offsets | It copies the bytes |
| 1 | After a replay, the fork finished while one worker was still restarting in it, and that worker waited for good | A fork's workers do not finish within 5 s of their start |
| 1 | Both copies of `forks.json` were damaged while a switch was pending, so the store never opened | The store's files go to `lost/`, and the worker catches up |
