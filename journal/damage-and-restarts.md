# Damaged files, and restarts that must not need an operator

## The commit log

Release 0.1.0 cut the log at the first bad record and deleted every later segment. One flipped bit in an old record made `train` recompute from there.

| option | outcome |
| --- | --- |
| Correct single bits by trying each flip against the checksum | Not built. It repairs one kind of damage only: a bad sector holds several records |
| Always continue at the last intact record, with a gap | Not built for workers: the gap would never close, and a joiner that asks this worker for the records would wait |
| Keep the later records in place, and continue before the gap | Chosen for workers. A record has the same bytes and offset in every log, so fetching the gap overwrites only the damage, and the log is whole at the next start |
| The same, but skip a gap that `commits.jsonl` covers | Chosen for `train`, which has no peer. `verify` goes on reporting the damage, which is true |

The reader finds the record after a damaged one by its magic number. Only an incomplete last record is cut without a copy.
If a fetched record contradicts a kept one, the kept ones move to `lost/`. If every worker has lost the same record, the cluster still recomputes from there.

Files are recognized by their whole name, not their extension, so `keep.checkpoint` and `notes.tmp` are not ours.

## What a worker waits for

A missing data file at a first start is nearly always a wrong path, and after a reboot nearly always a late mount. The error codes are the same,
so the worker decides by whether it has used its state directory before. `IP_FREEBIND` would have removed the wait for an address,
but accepts a mistyped one silently, and does not help with a name that does not resolve yet.

The transport starts on a loopback port and moves to the real address, so `status` has something to ask from the first moment. The hello carries the reason for
refusing a session, which puts it into the status of the other workers with no new message.

## Slow and hung disks in `launch`

`LD_PRELOAD` needs a second shared library in the package, and seccomp notifications are missing in some sandboxes. The worker instead reads a delay from an inherited
descriptor before each disk job. That emulates the store's disk only, not the event log's.
