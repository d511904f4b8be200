# One directory per run

**Problem.** Up to 0.3.1, `commits/` and `checkpoints/` belonged to whichever run `forks.json` named last. A fork moved files, and a copy
of one moment over another combined the manifest of one run with the files of another. Three rounds of checks (F19, F97, F106, F120) each
refused one more such mixture. None could be complete, because a path did not say which run a file belongs to. `rclone sync` of live
directories across a rollback left a backup that no worker accepted.

**Design.** `runs/INDEX-RUN_ID/` has a run's record, log and checkpoints. The history is the sequence of records. One rule gives every
view: a file of run N at step S is in the lineage of run R if the same run computed S for both. The rule also holds for `parents/N`,
`pinned/N` and `switch/N`, so the reader of the old layouts only lists those directories with their index.

| question | options | choice |
| --- | --- | --- |
| The directory's name | The ID; the index and the ID | A forced repeated rollback has the ID of the abandoned fork, and would inherit its log |
| A fork's log | Only its own steps; a copy of the inherited ones too | The copy takes about 200 bytes per step with 8 stages. `CommitLog` and its recovery stay one chain from step 1, and each start repairs the inherited part from the earlier logs |
| What a record says of earlier runs | All their records; the previous ID | All of them grows with the square of the forks. The ID is enough to detect two histories, and to name a missing directory |
| Whether `commits.jsonl` is stale | Compare it with the logs; a run ID in each line; a hard link; a copy per run | A line that no log has cannot be classified: it is abandoned, or the log was lost. A field changes a public format. `cp` writes through a hard link. So each line is written twice |
| TensorBoard files | A copy per run; the run in the name | They are much larger, and one per invocation, so the name is enough. They are archived when a fork follows |
| Event logs | One per run; the run in each line | `workers/NAME/events.jsonl` is a documented path, and its size limit is per worker |
| Making 0.3.1 refuse | A stub `forks.json` of version 2; the metadata's version | That release reads the metadata before any write only if `checkpoints/` or `commits/` exists, so an empty `checkpoints/` stays |
| A record that lacks the data's sources | Leave it; fill the field in later | A worker without data cannot know them. An old copy can only take the field away again, and never changes the run |

One link remains. A repeated rollback computes the same states again, so a fork's origin can be chosen for the file of the twin run. `Store::Open`
then links that file.

**M20.** A run's ID covers its definition and its data, and is in the directory's name. So when every copy of a record is damaged, the definition in
`run.json` or in a checkpoint, and the digests in `data_sources/`, can be tried until they give the ID. The parent is the run whose log has the fork's commit.

**Migration.** It links, syncs, writes the records, raises the version, and removes the old names, `forks.json` last. Readers combine both layouts
meanwhile, which also covers an old backup over a migrated directory. The checks for mixed directories stay for the old layouts: without them, a
mixed backup that 0.3.1 refuses would be migrated as one run.

**What the tests found.**

- A crash during the removal of `parents/0` made the next attempt archive run 0's curve again, as run 1's.
- After a failed last sync, a repeated call did not sync, so `forks.json` returned with the next power loss.
- In the 8th of 30 random mixtures of five moments, only the output directory had a fork's record. `evaluate` read the state directories alone, and
  gave the abandoned run. Wrong guess: that the order in which `fork` writes the records matters to a copy.

**Tests.** `migration_test.cc` has a crash with a power loss, and a full disk, at each operation on six directories of three releases.
`test_released_layouts.py`, `test_files_of_several_moments_yield_one_run` and `test_a_fork_resumes_with_any_one_file_damaged_or_missing` run the program.

## What independent tests found

**F210: events of earlier runs.** With one event log per worker, `verify` skipped the lines of other runs, and `runs/N-ID/` had no log, so nothing read them.
An altered `decode` event gave status 1 before a fork and 0 after it. `EventAudit` now reads each log once, and has one auditor per run. A run's directory takes its events from its owner.
An earlier run's log may be short, since nothing repairs abandoned steps; that is a note, or one damaged file would fail every later audit.
The twin: a fork of 0.3.1 began a new log without `run` fields, so after a migration its lines counted as those of run 0.

| option for those lines | result |
| --- | --- |
| Rename the log into its run's directory | A backup that is copied over the migrated directory brings the lines back, and the target exists |
| Find the run by the digests of its `commit` events | Undecidable for a fork without a commit, and misled by an altered digest |
| The migration writes `legacy_event_run` | Chosen. A migrated directory that is copied over an older backup of another run still misattributes them until they rotate out |

**F214: refused starts.** `--dry-run` and most refusals changed nothing. Three did. A worker activated its fork before its peers judged its arguments or its trace was opened;
it now leaves an old layout to the store. `launch` migrated one worker before it locked the next. The repair of a damaged `forks.json` ran before the arguments were checked.
A worker that adopts a peer's later fork still migrates first, because it must record the fork before it restarts.

**F212: a finished worker and a rival fork.** Its `finished` marker named two sites, and the other site had been restored and forked differently. The node never meets such a worker,
so the process checks its conflicts when the node finishes. Removing the marker was rejected: the worker would then wait forever for stages that cannot return.
A later start that meets nobody trusts the marker again.

**F215: a rollback that the directory had not recorded.** The migration pinned the runs that the directory's own `forks.json` had left. Release 0.3.1 records a fork in the output directory first,
so after a kill at any of 8 tried renames, `state/` had none, and the first `train` deleted the abandoned final step. A worker that was away is the same case.
Now every run before the last of the given history is pinned. A record does not say which release forked, so `fork` migrates before it adds its own run.
A worker that is upgraded only after a fork of this release keeps a few steps more than it must; `pin --remove` frees them.

## The files of a run

Each run of a history has the directory `runs/INDEX-RUN_ID/`, in the output directory and in every state directory. INDEX counts from 0
in the order of creation, and the last run is the current one. A repeated rollback has the ID of the abandoned one. No file moves between these directories.

| path | content |
| --- | --- |
| `record.json` | `format_version` (2), `run_index`, `run_id`, `previous_run_id` (of INDEX - 1), `parent_index`, `fork_step`, the data's digest, paths and sources, the definition, `is_side_branch` if `fork --output` made it, `is_legacy_fork` if release 0.3.1 or earlier did, `is_from_archive` if this copy came from the archive, and a checksum. Writing it commits a fork. It never changes, except that a field which was unknown is filled in |
| `record.backup.json` | A copy. A start repairs either from the other, and both from a peer, from another directory of the output, or from a checkpoint's definition |
| `commits/FIRST_STEP.log` | The commit log from step 1: one record per step, 256 steps per file. A fork's first start copies the steps that it inherits |
| `commit_copies/LAST_STEP.copy` | An unsynced, immutable copy of each file of the log. It supplies the records that the file lacks, and each start repairs either from the other |
| `commits/pending` | The records of an append of several steps, until it is complete. They count as part of the log |
| `checkpoints/stepN-stageS-DIGEST.checkpoint` | One record, zero padding, then the state's canonical encoding. A step is in the directory of the run that computed it |
| `finished` | Written at the end of the run, one per line: the run ID, the number of final checkpoints in this directory followed by the steps that could not be mirrored and, after `pins`, the names of the pins that were checked, and the sites that hold the final step. Release 0.3.0 wrote only the ID |
| `commits.jsonl`, `summary.json`, `resolved_config.toml` | The run's reports, in a directory that has reports |
| `events*.jsonl` | After a migration: the run's own event log, which a fork of an earlier release had ended |
| `tensorboard/` | The run's whole event files, once a fork has followed it |

The top-level `run.json`, `commits.jsonl`, `summary.json` and `tensorboard/` are views of the current run's line, which `fork` and every start rebuild.
An event file of a fork has the suffix `.runINDEX`.

So files of several moments can be combined, as by a backup that is copied over the directory, or one that is taken during a rollback:

| the directory has | result |
| --- | --- |
| Records of runs 0 to N | Run N. Absent checkpoints and commits are fetched or replayed, as after damage |
| Files of a run without its record, or a gap in the indices | An error that names the missing record, unless a peer or another directory of the output has it |
| Two runs with one index | An error that names both. Move away the one that is not to be continued |

## Earlier layouts

Up to release 0.3.1, the current run's `commits/`, `checkpoints/` and `finished` were at the top level. `forks.json` listed the runs, `identity.json` and
`run.backup.json` described an unforked one, and `parents/N/`, `pinned/N/` and `switch/N/` held files of run N. Release 0.2.0 named a pin `pins/STEP`.
Every command reads these layouts. The first accepted start or `fork` migrates a directory; a worker does so when it joins its run or adopts a later fork:

1. It links each checkpoint and log to its run's directory, copies the reports, and pins every step of `parents/`. Before a directory writes the record of a fork that release 0.3.1 or earlier made, it pins all its steps of earlier runs.
2. It syncs, writes the records, and gives `metadata` format version 2. From then on, earlier releases refuse the directory.
3. It removes the old names. Files that it does not know stay where they are.

Each step can be repeated after a crash. A directory of an earlier release that mixes files from before and after a fork is refused,
because its paths do not say which run a file belongs to. If `runs/` has that fork too, the mixed files are ignored, and a start moves them to `lost/`.
