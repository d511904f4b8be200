# Independent check of the archive, buckets, chats and moved layers

A model that wrote none of the code listed the promises, ran real processes under faults, and compared the record with each promise.
No digest was wrong. It made twelve finds, four of which lost archived data and two of which continued an abandoned run. Eleven are fixed, and R259 is now documented.

## Promises

The IDs are those of [promises.md](promises.md).

| ID | promise | how it was checked | finds |
| --- | --- | --- | --- |
| B1, P1 | Every commit has the digest of `train`, whatever fails | Each digest in a status, a log or a reply from the archive, against `train` with the same forks | None |
| B4, P288 | Training advances, and the archive's failure stops nothing | Progress within 120 s of each repair; `stop` and `SIGTERM` with a hung bucket; the end with a failing one | R256, R260 |
| P284 | A visible step is complete; a damaged object is named and uploaded again | After each loss of all disks, the archive gives the step that `status` showed. Eight kinds of object were flipped, truncated or deleted | R251 |
| P285 | Retention spares pins, origins, the newest step and other runs | A listing twice a second and at the end; copies, branches and changed settings | R252, R253, R257 |
| P286 | Empty workers resume, and undo no fork whose record has arrived | The run and the step after each loss, also with one old disk; kills during the restore | R255, R258 |
| P287 | No start at step 0 while the archive is unusable | Nine malformed listings, other data, rival records | None |
| P289 | The last line and the exit status are true | The archive's content at each exit | R250 |
| P290 | The command runs for each archived step | A log of its calls, with a slow command, kills and `stop` | R254 |
| P283 | The archive alone gives exports, losses and side branches | Equal bytes and digests; `fork --output` killed at each request | R259 |
| P280 | Data in a bucket has the local digests, and changed bytes are never used | Objects added, renamed, replaced and deleted, before a restore and under workers | R261 |
| P282 | No credential reaches a log or the archive | A search of all files, objects and the status | None |
| P260 | Chats have transformers' IDs, marks and loss | 1,500 random chats of 3 million tokens with SmolLM2's tokenizer, under two templates. IDs and marks were equal, and a tiny model's loss was within 0.02% | None |
| P262 | Moved layers keep their state | 12 random chains of up to three moves, then kills in `launch` and a fork. The origins' tensors were equal | R250 |

## Method

**Random schedules.** Two to four workers in one to three sites, with a proxy for each worker's peers and one for its bucket (SeaweedFS on loopback), on an overloaded machine.
Each schedule drew its retention, snapshot and commit intervals and its command, ran faults and commands for 70 s, and then finished the run and restored it once more.

| what | count |
| --- | --- |
| Schedules | 68: 39 with a bucket, 21 with the data in it, 19 with `assistant_only_loss`. 14 ran after the fixes of R250 to R258 and R260 |
| Losses of all disks | 113, of which 10 left one old disk |
| Kills, pauses, partitions | 158, 105, 94 |
| Losses of a worker's, a stage's or a site's disks | 234 |
| Changes of the store's faults | 208; 5,592 of 187,639 requests got a fault |
| Recorded commands | 14,728, with 226 forks whose record arrived |
| Digests compared | 132,955 |

Eighteen earlier schedules are not counted, because errors of the checker ended their comparison of digests.

**Targeted cases.** About 150, written from the manual and the code. They include runs of releases 0.1.0 to 0.3.1 that gain an archive, multipart uploads with faults and kills,
listings of over 1,000 keys, and eight random sequences of kills, losses, pins, rollbacks and undone rollbacks in `train`. An upload raised the peak memory by 20 MiB.

## Finds

[bugs.md](bugs.md) has a row for each. The random schedules found R259 and R261, and targeted cases the others. Each find's case ran again on a build with its fix.

R252, R253 and R257 have one cause: the archive trusted every directory whose history extends its own, and that directory's settings. R253 had a twin, in which a copy removed the original's pin.
R256 and R258 have another: only a worker without a commit read the archive.

R260 is bounded, but slower than the manual's 30 s suggests. With 403 or 503 for one state, the run exited with status 5 within the case's 120 s. With reset connections it missed that limit,
and took 122 s in a second run without it, because each of two holders makes three attempts of eight requests.

## Limits that remain

Four schedules failed a check that asked for more than the manual does; two hit R259, and three R261. These cases give no wrong answer, but may surprise:

- A replacement that joins a peer does not download the pins and origins that only the archive still has. They then serve only for `fork --output`, and the run exits with status 5 unless the archive is off site.
- `pin` does not say whether it has reached the archive. A pin that was made during an outage was lost with all disks, and its step then expired.
- A reader of the archive holds no lease. Five reads failed with an error, apparently because retention deleted their step.
- A directory that is restored from the archive is that run. By the fix of R258, the original's workers follow its fork at their next start. This comes from the manual and the code, and was not run.
- `train` only warns if its old directory meets a later fork in the archive.
- A restored run cannot upload again a damaged input that only the lost directory had. It warns of that object at each read. The tokenizer is repaired.

## Not checked

AWS itself, TLS, a network file system, power losses, a hung or full archive directory, the limits of 2% of the goodput and 20% of a link, initial weights in a bucket, the size of the cache,
the content of the archived metrics, Parquet chats, and more than four workers in a random schedule. The forks of release 0.2.0 were not archived: their cases failed in the set-up.

## The limits that concerned pins and restored directories

Three of the limits above were examined again. Two could lose data.

| limit | result |
| --- | --- |
| `pin` did not mention the archive | [R300](bug-r300-pin-and-the-archive.md), fixed |
| Workers follow the fork of a restored directory | [R301](bug-r301-fork-of-a-restored-directory.md), fixed |
| A replacement does not fetch a pin that only the archive has | No loss. The archive's retention uses the union of its own pins and the worker's, so a worker without the pin or the step deletes neither. `test_archive_workers.py` now checks that |
