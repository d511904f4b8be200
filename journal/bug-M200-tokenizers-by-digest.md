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
that has nothing better uses it with a warning: refusing would make every old fork to more plain text unreadable in a site without data.

## One transfer

`FileReplicator` had its own request and reply on the control connection, one part per round trip, with an adaptive part size so that control messages
were not delayed. It now only selects files. `StateFetcher` asks for them by digest, as for a checkpoint's copy, and `ObjectSender` serves them in the
background stream through the `ReadAheadCache` that states use. They so gain its window, its change of source and its resumption; their speed was not
measured. A pinned state is now also verified in blocks after each start. Before, a damaged copy counted as a mirror until someone asked for it.

## Tests

`test_recorded_tokenizers.py` has the reported case, a site that missed the fork, a rollback, the replacement of every machine, a damaged copy and
lost objects. `shared_files_test.cc` runs the replication in the simulator, with files in memory: wrong bytes, a source that dies, and a damaged mirror.
