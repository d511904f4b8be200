# R301: a fork of a restored directory deleted the steps of the original's workers

`train` with a cluster's configuration and a new output directory restores the run from its archive. A fork of that directory goes to the archive too. By the fix of R258, a worker of the cluster followed it
at its next start, as did a new worker, and the others followed them. Retention then deleted every step after the fork's origin, also those that the fork's author had never seen.

The workers cannot tell this from R258, in which they are the stale ones. So they still follow, but keep their steps. A history that is taken from the archive gets `is_from_archive` in its last record, which travels to the peers.
A directory that is about to record such a fork first pins the steps that the fork abandons, with the mechanism of [F280](bug-f280-migration-before-a-peer.md). A fork at one of them undoes the rollback, and `pin --remove` frees them.

| other option | why not |
| --- | --- |
| Do not follow | R258: an old disk would undo a confirmed rollback |
| Do not follow a fork that appeared while the worker ran | A new worker, or one that was down, would still bring it to the others |
| Pin only in the worker that reads the archive | It may be empty, or behind |
| Let no restored directory add a fork | After a real loss, every directory is a restored one |

My first version wrote the mark back to the archive, and an existing test showed that a repaired record then had other bytes. Uploads now omit it.

**The limits:** a worker that missed a real rollback, and learns of it from the archive, pins steps that could have expired. The archive itself treats the fork as the rollback that `fork` announced, so abandoned snapshots that only the archive has can expire there.

**Tests.** `test_archive_workers.py`, with a restarted and with an empty worker.
