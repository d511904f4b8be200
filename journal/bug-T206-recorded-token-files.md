# T206 and T202: which files a run reads

## Problem

A run knew only the digest of its token sequence, and expanded its patterns at each start. One more shard gave another digest, so new and restarted
stage-0 workers failed with "belongs to another run". A fork to the larger set was a new source, which began its first epoch, and said
"read on after [0] tokens". `**` went to `glob(3)`, for which it is `*`.

## The list

The list is an object of `inputs/` (see the entry of M200), keyed by the data's digest. That digest is already in the run's record and verifies
whatever a list selects, so a wrong list cannot give wrong tokens, and several lists of one data set need no agreement.

| how a file is recognized | result |
| --- | --- |
| By name | Breaks the promise that files may be renamed, and that paths may differ between machines |
| By a digest of its whole content | A second read of the corpus at the first start, and a read of every added file at each start |
| By token count and the digest of its first 1,024 tokens, with the name breaking ties | Chosen. The sequence's digest then verifies the selection |

To name a changed file, the list also has a digest of each file, made of the sequence's block digests and its two partial blocks. That costs at most
two blocks of 65,536 tokens per file, once. Re-sharded data matches no entry, and is found as the first files with the recorded token count.

A new worker needs the list before its handshake, which compares the data's digest. The list of a large corpus does not fit the 1 MiB of a hello, so
the worker asks its join addresses with the query that `export` uses, and only if its own data fails to open or is unknown to a peer.

A stored run has no list. Its files are sought by digest: first with `**` as `*`, and then without the last 1 to 256 files of one source. A prefix's
digest follows from the block digests, so this reads the corpus once more only when it has found the prefix.

A pattern that contributes no recorded file is refused: that is an edit of the command, which only a fork may apply.

## A fork to more files

| option | result |
| --- | --- |
| Two sources, old and new files, weighted by size | The old source starts its second epoch while new data is unread |
| The same, weighted by unread size | Right for one epoch, and then under-weights the old files for ever |
| Put the new files last, and extend the permutation | Workers could open the fork only once they had its list |
| Record the earlier position and the added ranges in `fork_sources` | Chosen |

The first epoch of the grown source permutes the earlier source's remaining rows together with the added windows. It nests, so files can be added
again before it ends. A source that lost files is read from its start, and `fork` says so: excluding the read windows of a permutation would need their
enumeration.

## Wrong guesses

The partial blocks were first read through the verified path, which reads a whole block. With 4,000 files of 4 tokens in one block, that was 16M reads, and a new
worker did not open its data within the test's 40 s. They are now read directly.

The first version recorded a stopped run's new list only at its next start. That start then matched the parent's list, and said that it ignored the
file which it went on to read. `fork` now stores the list, and a start tries the largest list first.

## T210: settings that a fork does not name

`fork --set data.train=...` expanded every pattern, so an added validation file changed the validation loss without a word.

| option | result |
| --- | --- |
| Refuse the fork if an unnamed setting matches more files | The first fix. Safe, but the documented command fails whenever both sides have grown, and it missed `CONFIG` beside `--set` |
| Replace the unnamed patterns with the recorded paths | Not built. Paths may differ between machines, and a large list does not fit a run's record |
| Keep the base run's files of each unnamed setting | Chosen. The refusal remains for files that are changed or missing |

A worker opens a live fork's data before its list exists. It repeats the fork's selection for each recorded list and each of the three
combinations of kept settings, and the data's digest decides. `CONFIG` without a `--set` of data names all its patterns, and `fork` then says
if the validation data changes.

Wrong guess: the first version took "the first files with the recorded token count" as a re-sharded source. With equal shards, an old and an added
file of one pattern have the count of two old ones. A prefix now needs a recorded digest.

## T211: runs without a list

There were four causes. The search removed files from only one source. It was skipped once any run had a list, such as the new fork. A fork sought
the parent's files with its own new patterns. And a directory without `data_sources/` accepted any digest, so it searched nothing.

The search now combines prefixes of all sources: first those with a recorded digest, which needs no product, and then up to 262,144 partial
combinations. A fork recovers the lists of its base and of that run's parent from their own patterns. A file that was added in the middle of a
source, also at the end of its first pattern, is still not found: every later block moves, so each guess would read the source again.
