# Training only on the tokens that the run ID names

Timings are from a shared 32-core Zen 5 virtual machine under load.

## Files that change

Token files were mapped, and checked once at start. Overwriting one during a run changed the commits,
and `verify` passed, because it read the new tokens too. Truncating one gave SIGBUS.

| option | why not, or why |
| --- | --- |
| Compare size and times before each read | A write can fall between the check and the read, and a damaged disk changes neither |
| Keep the mapping and catch SIGBUS | A signal handler in compute threads, and the content can still change after its check |
| Open the file for each read | A corpus that is replaced by renaming would end a run that the old inode can serve |
| **Keep the files open, `pread` the whole block, and compare its digest** | The run ID already covers these digests, so it does not change |

A sequence now costs 64 µs of CPU time (a block of 65,536 tokens from the page cache, widened and
hashed). Smaller blocks would need a second set of digests. The first check of 371M cached tokens
takes 0.75 to 1.0 s of CPU time, against 1.5 to 1.9 s with mappings that were released piece by piece
(three alternating runs). The price is a descriptor per shard.

## Restarts

The block digests are stored under a name that hashes the files' inodes, sizes and times. That key
need not be safe: a stale index can only cause an error at a read, never a wrong token. With 10B tokens
in 100 sparse files, the first start took 43 s (68 s of system time to fill the page cache) and the
second 0.09 s; the index has 2.4 MB. A cache under the home directory would let the workers of one
`launch` share the first read, but services and containers often have no lasting home, and nobody
would prune it. The index lives in the run's directory.

## Files that are not tokens

Headerless 16-bit files must keep working, so they cannot be recognized, only other things can. A test
of entropy would refuse uniform synthetic tokens, and a list of allowed extensions would refuse
existing corpora. The checks are signatures, extensions of other formats, valid UTF-8 without a zero
byte, and the pattern of wide tokens. Wide tokens are refused instead of read, because 32 and 64 bits
would be a second guess. A headerless file of an unknown format whose values all lie inside the
vocabulary still passes.

## The validation split

Passages at even intervals put most long documents on both sides. A threshold on a hash of the content
fixes that in one pass, and keeps duplicates together without a table. Hashing only the first MiB
assigns a document before its end, in bounded memory.

A threshold alone fails for few documents: at 1%, twenty documents give no validation text 82% of the
time. Cutting every long document into hashed sections would bring the leak back. Instead the shards
are rewritten afterwards if the share is off by a factor of four, which needs 24 bytes per document for
the first million. The dictionary of the benchmark corpus was one document of 40 MB; it is now cut into
runs of entries, or validation would have none of it.

The overlap of `data.train` and `data.validation` is detected by inode. Comparing content would also
find copies, but would leave no way to continue an existing run that has the overlap.

## The run's tokenizer

Putting the tokenizer's digest into the definition would change run IDs, and workers without data could
not compute it. Shards carry it in unused header words, and the run's directory keeps a copy. For a
source that has neither, such as an address, only the size can be checked.
