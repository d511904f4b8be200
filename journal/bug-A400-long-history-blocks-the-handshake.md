# A400: a long history blocked the handshake for good

**Found by** an independent model's tests.

**How it showed.** After 156 plain forks, or two after one that listed 1,000 token files, no worker could connect. Restarts did not
help. Above 1 MiB, `fork` failed an invariant.

**Cause.** A hello carried the whole history, and both ends wrote theirs before they read. Above about 270 KB both blocked. A request had to fit one frame.

## Fix

| what grows with the forks | how it travels now |
| --- | --- |
| A hello's definition and history | As one digest. If the digests differ, each end sends the records that the other lacks, compressed, in blocks of 64 KiB. The ends take turns (`HelloExchange`) |
| Requests, such as a fork and its check | Compressed from 16 KiB on, in blocks of 64 KiB. Through a relay, in blocks of 256 KiB |
| Replies, such as `status` and inventories | In blocks, as before. A fork's inventory is compressed, and a worker summarizes its forks for `status` only once |
| `WorkerInfo::shared_files`, by 40 bytes per fork | Above 64 entries as a digest, which a worker that lacks the list resolves in blocks of 32 KiB (`FileListFetcher`) |
| A `WorkerInfoUpdate` of 256 such records | It ends at 256 KiB |
| The state that a worker passes to its next process | Compressed, because each 64 KiB take a pipe |

Nothing stored changes, so histories that were too long run again. A new fork is refused, before anything is written, beyond 4,000 forks or 128 MiB of records.

The digest covers whole records, and not only run IDs. One worker may know a run's mixture that another's record lacks, and an
adopted history must be exactly the peer's.

## Twin

With 1,000 forks the handshake worked, but `fork` still failed: each inventory asks for the last commit of every run, and each such call built
the logs of all runs, which outlasted the client's 6 s. `StoreReader` now ranks the runs in one pass, and opens a log only to read it.

## Measured

Single runs of two workers on three overloaded cores. Of the 1,000 forks, 233 were made by `fork`, and the rest were copies of the last record with other learning rates.

| history | result |
| --- | --- |
| 1,000 forks, before the twin's fix | A start took 21 s. Two of four forks failed, and the others took about 60 s |
| 1,000 forks, after it | A start took 9 s, and each of three forks 22 s |
| 7 forks that each repeat 10 MB of paths (9,000 files) | All succeeded. The last took 42 s, and a worker had 1.4 GB |

A hard limit of 20,000 descriptors prevented a run with 100,000 files, so long paths gave their size. The limit of 128 MiB was not reached in a run.

**Cost.** Workers with different histories need one more round trip. A worker with an unknown long list joins the membership one fetch later.

**Still grows.** Each record repeats the `[data]` paths, on disk and in memory. Every worker decodes each member's list of files. `CommitUpdate::unaudited_steps`
takes about 6 bytes for each pair of a machine and a run in which it was not audited.

**Tests.** `LongMessageTest`, `QueryRelayTest`, `HistoryLimitsTest`, `SharedFilesTest.AListOfAnyLengthReachesAllWorkersDespiteLostSessions`, and `test_long_history.py`.
