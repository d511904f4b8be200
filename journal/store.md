# The store: cheap saves, and what the fault tests found

## Saving without spending the worker's core

Every worker saves 30 to 80 MB per step and has one core, which also computes. The budget for codec, hashing, saving and TLS together
is 10% of that core. Measured on ext4 on a virtual disk: write 64 MiB, fsync, delete; CPU time of the writing thread, mean of 4, three
alternating rounds on a loaded machine.

| method | CPU ms | wall ms |
| --- | --- | --- |
| buffered `pwrite` | 36, 80, 88 | 62 to 109 |
| `O_DIRECT` through a 4 MiB aligned bounce buffer | 12, 12, 15 | 47 to 54 |
| `O_DIRECT` straight from the state's memory | 3.8, 4.3, 4.6 | 40 to 44 |

Buffered writes pay for allocating, filling and freeing 16,384 page-cache pages that nobody reads. Direct I/O needs the address and the
file offset aligned alike, but a state can come from any allocator (a received one is a plain vector). Requiring alignment everywhere
would have been fragile, so the file adapts instead: the header is padded until the state has the same offset within a page on disk
as in memory. The whole pages go directly, and the two partial ones through the cache. The price is that two copies of a checkpoint can
differ in their padding, and that serving an old checkpoint reads the disk.

The store does not hash on save: the digest is computed once, when the state is made, and checked on every load. Copies from other workers are
hashed as they are written, and all states move in blocks ([large-model.md](large-model.md)).

## The commit log

One file would have to be read from the start to find a step, because records vary in size. Segments of 256 steps, named by their first
step, make the file name the index: an append or a read touches one or two files at any length, which a test checks at 100,001 steps.
Opening still verifies the whole chain, one segment in memory at a time.

## Found by injecting a fault at every operation

- **A retry skipped an fsync.** Creating `/a/b` made `/a`, then failed to sync `/`. The retry saw that `/a` existed and went on, and a
  later power loss took the whole directory with its confirmed checkpoints. An empty ancestor is now treated as possibly volatile.
- **A failed fsync cleans the pages.** Linux keeps such data readable, and a second fsync succeeds without writing it. The fake models
  this. Checkpoints are safe because they are renamed only after a successful fsync. The commit log is appended in place, so a retry
  writes the same bytes again, and opening rewrites the last segment before it reports its records as durable.

## Decided without measurement

- The checksum covers the format version, so a flipped bit there is damage (drop and fetch again) and not a "newer format" that would
  keep the worker from ever starting.
- A checkpoint that fails with an I/O error is ignored but kept; only wrong bytes are deleted.
- The event log has its own thread and drops lines when the disk is full or hung. The next line says so, which lets `verify` tell a
  disk fault from a removed line.

## Files and their repair

[Formats](../docs/formats.md#state-directory) lists the files that other programs may read. These are all of a state directory:

| path | content |
| --- | --- |
| `audit_findings` | A second copy of `metadata`, written only if that has exclusions, suspects, or new unaudited steps or sites |
| `metadata` | One record: the run ID and the worker's own metadata (known addresses, exclusions, suspects, the first unaudited step of each machine and run, guest stages, the other workers and whether they have left, the sites, hung and interrupted jobs) |
| `commit_timing` | Text, for the status: a recent commit's step and Unix time, the usual seconds between commits, and the tokens per commit |
| `runs/` | The commits and checkpoints of each run |
| `checkpoints/` | Empty. It marks a state directory, also to earlier releases, which then read the version of `metadata` |
| `pins/STEP-RUN-TAG` | An empty file; the checkpoints of that step in the line of the run with index RUN are never deleted. TAG has 16 hexadecimal digits; with `6d69677261746564`, that of a migration or of the steps that a fork from the archive abandons, the step is not mirrored. A second file with the suffix `.removed` ends the pin. Workers exchange both kinds and delete neither |
| `restoring`, `archive_download/` | An empty file while a restore from the archive is unfinished, and the checkpoint that is being downloaded |
| `archive_owner` | The directory's inode and path when it last used the archive. If both differ, it is a copy |
| `secret_path` | The path of the worker's `--secret-file`, for `farpipe pin` |
| `retention` | One line: the `commit_every`, `keep_last`, `snapshot_every` and `keep_snapshots` of the last start, the number of older snapshots that fit, and the final step |
| `events.jsonl`, `events.1.jsonl` to `events.3.jsonl` | The event log, newest file first |
| `legacy_event_run` | Written by a migration: the index of the run to which that log's lines without `run` belong, or -1 if it is unknown. Without it, they belong to run 0 |

A worker locks the directory. `train` locks `checkpoints/` while it deletes, and `pin` while it pins. Each lock is an `flock` and one byte of `lock`
([M414](bug-M414-mismatches-with-linux.md)). Other files in it are left alone.

A digest is `[high, low]`. The padding (under 4,096 bytes, for states of 1 MiB or more) aligns the state for direct I/O.

Checkpoints and metadata are written to a `.tmp` file, which is synced and renamed. Commits are appended and synced. At its
start, a worker deletes all `.tmp` files and verifies the others.

| finding | action |
| --- | --- |
| An intact record of another run or a newer format version | Refuses to start, and changes nothing |
| A damaged checkpoint | Moves it to `lost/`; the state is fetched again if it is needed |
| A checkpoint that cannot be read (I/O error) | Keeps the file, and uses it again once it can be verified |
| An incomplete last commit record | Cuts it off |
| An I/O error in the commit log or the metadata | Reads again for 10 s, and then treats it as damage. An unreadable segment stays in `commits/` until its steps are written again |
| Other damage to the commit log | Copies or links the file to `lost/`, and writes it again from `commit_copies/` ([M410](bug-M410-lost-log-file-hides-commits.md)). If the copy lacks a record too, it continues at the last intact one, and a worker fetches the gap from its peers in the background. If no log has a record, a new `commits.jsonl` ends before it, and `export`, `evaluate` and forks rebuild it from an older `commits.jsonl` and the checkpoints. `train` writes it back, and computes up to 100 steps again for a record without checkpoints |
| A full or read-only disk, or another write error | Reports a disk error, and serves the checkpoints and the log, also if the directory is not migrated or has not recorded the fork |
| A file with any other name | Ignores it. Only the user deletes such files, and those in `lost/` |
| Damaged or unreadable metadata | Starts with `audit_findings`, or else with none |
| A damaged top-level report, or a damaged digest in the last line of a run's `commits.jsonl` | Writes it again |
