# M200: tokenizers were replicated by presence

## Problem

A worker announced "I have a tokenizer" if `tokenizer/` had a file. After a fork from text to chats, a site without token files kept the record
from before the fork, counted as a complete copy, and exported a model without the chat template and its end token. The record was one mutable file
that each worker merged by itself, so machines that replaced each other also lost the settings of earlier runs.

## Options

| option | result |
| --- | --- |
| Announce the digest of the mutable record, and merge records between workers | Not built. The merge is not commutative (a corpus's settings depend on the order of forks), so records would not converge |
| A digest in each run's `record.json` | Not built. That record exists before anyone knows the digest: a worker without data writes it from a handshake, and a migration writes it for old forks. `fork ADDRESS` would also have to upload up to tens of MB before its commit point, or name an object that no worker can derive |
| Immutable objects, and empty reference files that a worker with the data adds | Chosen |

A reference is `tokenizer-RUN-RANK-DIGEST`. Two workers may derive different objects for one run, for example if only one has the initial weights'
directory. The rank orders them by completeness and the digest breaks ties, so every set of references selects the same object, and the union of two
copies is valid. A worker adds a reference only if it outranks the known one, and first waits for a peer (2 s at most), so the settings beside a new
machine's shards do not replace the recorded ones. A worker stores a peer's references before it fetches their objects: an export from a directory
that lacks an object then fails with its name.

`StageView` counts a checkpoint for a site only if its disk holds the same inputs as the union of the working disks. An object that no disk has does
not hold up the end of a run, because nothing could supply it; the export reports it.

Records of earlier releases become references at the first start. One that an earlier release wrote for another run has the lowest rank. An export
that had nothing better first used it with a warning, so that an old fork to more plain text stayed readable in a site without data. See T213.

## One transfer

`FileReplicator` had its own request and reply on the control connection, one part per round trip, with an adaptive part size so that control messages
were not delayed. It now only selects files. `StateFetcher` asks for them by digest, as for a checkpoint's copy, and `ObjectSender` serves them in the
background stream through the `ReadAheadCache` that states use. They so gain its window, its change of source and its resumption; their speed was not
measured. A pinned state is now also verified in blocks after each start. Before, a damaged copy counted as a mirror until someone asked for it.

## Tests

`test_recorded_tokenizers.py` has the reported case, a site that missed the fork, a rollback, the replacement of every machine, a damaged copy and
lost objects. `shared_files_test.cc` runs the replication in the simulator, with files in memory: wrong bytes, a source that dies, and a damaged mirror.

## T212 and T213

`fork --output` kept the first file of each name. It now also writes the verified objects and `data_sources/` records of every state directory, and the
references that a record of 0.3.1 implies, since the first `tokenizer/` may be a stale one.

The warning for a stale record was wrong. The stored run in `test_stale_record_of_release_031_is_replaced` exported from its site without data with
status 0, and without the template. Such an export now fails, and so does one from a partial record without a template, if initial weights or
earlier data with a `tokenizer.json` could have had one. A whole run has a worker that recorded the right settings, and `--tokenizer` replaces a lost one.
A stale record still serves forks that never changed the data.

A record of 0.3.0 or earlier does not name its runs, so a stale one cannot be told from a right one. The export takes the most complete of its sources.

## T214 and T215

A worker with only the shards of a fork's chats recorded its parent's settings as complete. The shards' headers have the end token and say that
special tokens were parsed, so the record now takes both. It is partial unless it has a template, so a worker with the whole corpus outranks it, and
otherwise the export fails. Refusing such a fork would stop machines that have always been allowed to hold only shards.

Equal tokens have one digest, so workers never open a fork's new paths. `fork` therefore compares the templates itself. It refuses a different one,
as it does for other tokens, and records a missing one in a stopped run. A client cannot upload one to running workers, so it says that it is not taken.

The test of that refusal found T217: a lone worker finished its two steps within the 2 s that it waits for a peer, and recorded nothing. A worker that
knows an agreed step is not new, so it no longer waits.
