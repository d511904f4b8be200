# M414: The store assumes more than Linux promises

**Found by** a model's review of the manual pages. The tests emulate each case with `disk_faults.c`; none ran on NFS.

**A directory's `flock` excludes no other NFS client,** so `fork` on a login node could fork under a running `train`. Each holder now also locks one byte of the
empty file `lock`. The `flock` stays, because earlier releases take only that.

| question | options | choice |
| --- | --- | --- |
| The kind of lock | `flock`; `fcntl` | A client's `flock` becomes an `fcntl` lock on the server, and so misses the `flock` of a process there. The lock belongs to the open file, and survives the `exec` of a fork |
| The range | The whole file; one byte by the directory's inode number | `cp -al` shares the file with a copy. The byte also gives `checkpoints/` its own lock |
| When the file is created | At the first lock; once the directory has accepted the run | A refused start changes nothing, so `RecordRunHistory` creates it. Of two first starts, the second fails there |
| A read-only disk | No lock; a read lock | It excludes every writer. A disk that cannot create the file has only the `flock` until a later start |

A file system without a lock service (`ENOLCK`) keeps only the `flock`, as in 074dfce0.

Limit: a program of 074dfce0 on another machine is not excluded.

**`inputs/` was synced only by the call that changed it.** After a failed sync or a kill, the next call found the files and returned. `WriteInputRecord` now
always syncs, which costs two syncs of clean directories per call.

**A direct write may return `EINVAL`,** although the flag was accepted, and so does the unaligned rest of a short write. The rest is now written through the cache.

From the same review: `WriteFileParts` removes its temporary file after a failure, and a file system that reports no size no longer counts as full.

**Tests.** `test_file_system_semantics.py`.
