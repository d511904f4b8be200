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

## Formats

The run ID covers the digests of each source's sequence as `int32`, in blocks of 65,536
tokens, and with several sources their normalized weights. Renaming, converting or re-sharding the
data does not change it. Output directories and workers' state directories hold:

| path | content |
| --- | --- |
| `data_index/*.blocks` | One sequence's block digests, then their digest. The name hashes the files' inodes, sizes and times. A missing or damaged file is rebuilt from the data |
| `data_sources/*` | For each data set that the run has used, its digest and its sources' digests and weights, in the canonical encoding. The name is the file's digest |
| `inputs/DIGEST` | An object that the run needs besides its checkpoints, in the canonical encoding. The name is the file's digest |
| `inputs/files-DATA-0-DIGEST` | An empty file. It names a list of the token files of the data with the digest DATA. For each source and then the validation data, a list has its digest, and each file's name, token count, digest of the first 1,024 tokens, and digest. Machines that shard the data differently add their own lists |
| `inputs/blocks-KEY-0-DIGEST` | An empty file. It names the block digests of a source in a bucket, as 16 bytes each without any encoding. KEY hashes the objects' names, sizes and ETags, and the vocabulary size |
| `inputs/tokenizer-RUN-RANK-DIGEST` | An empty file. It names the tokenizer of one run, with its settings, chat templates and document tokens, or says that the run has none. RUN is the digest of a fork's definition, or 0 for the original run. The greatest RANK, and then DIGEST, is in effect |
| `inputs/converted` | An empty file. Without it, `tokenizer/` counts as the record of an earlier release |
| `tokenizer/` | A copy of the current run's tokenizer, as in a corpus, with the initial weights' settings in `tokenizer_source/`. If only the shards name it, `identity.json` has its digest. The copy and its object repair each other. Release 0.3.1 also wrote `record`: a digest in hexadecimal, and then the tokenizers of all runs in the canonical encoding |

No file of `inputs/` changes, so the union of any copies is a valid record. Every worker stores all of them, and fetches a damaged object again.
RANK is the sum of 32 if the object has the tokenizer's file, 16 if it includes the settings of the initial weights and of the parent
run, 8 if it has only those of the run's own data, 4 if it has a chat template, 2 if it has transformers' settings, and 1 if 16
applies and those settings had a checksum.

The five `int32` at offset 40 of a shard are all 0 up to release 0.3.0.

## Behaviour in 0.4.0

A run refuses a validation file that has the same tokens as a training file, and a source whose patterns match a file twice.
Data that a directory's `data_sources/` already lists is exempt from these checks, and from those of start tokens and chat
templates. So is the data of a run that a new worker joins.

In a pattern, `**` matches any number of directories, so `tokens/**/*.npy` has the files at every depth. Like `*`, it skips
hidden names. It follows symbolic links, and visits each directory once.

The fork takes every file that the named setting matches then. The other one of `data.train` and `data.validation` keeps the run's
files, and so do both if only `data.train_weights` is set. A configuration file names both, unless `--set` names a data setting; it then
names only the patterns that were edited in it.

If a source has all its earlier files, in their order, it first reads the sequences that
the run has never read, from old and new files alike, and then whole epochs. Any other new source is read from its start. `fork` prints which applies.

A run of release 0.3.1 or earlier records its files at its next start with the data. It finds them if the added ones sort last in
each source and in `data.validation`, and if its `**` matched only one level.

| key | default | meaning |
| --- | --- | --- |
| `train` | required | Glob patterns of token files, local or in a bucket. A source may match a file only once. An unreadable directory that might hold a match is an error, except `lost+found`. `launch` and `plan --output` need UTF-8 paths |
| `validation` | none | Glob patterns that match no file of `train`, and no copy of one |
