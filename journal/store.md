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
