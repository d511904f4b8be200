# Other tokenizers and formats, exact exports, and the speed of prepare

## tokenizer.json and Parquet

Both are defined by libraries that Debian does not ship for C++. A script that pipes tokens into
`prepare` would have to repeat the reading of directories, compression and JSON Lines, and `generate`
could not use it. So `prepare` starts the script, which the executable carries, and it implements the
`Tokenizer` interface. There is a process per thread, because turning encodings into arrays holds
Python's global lock; each process loads its own vocabulary.

## Exports

`LlamaTokenizer` rebuilds any SentencePiece model as Llama's, which gave other IDs for unigram and
normalizing models. The options were tested on 876 Linux source files, 4M tokens:

| option | result |
| --- | --- |
| Convert to tokenizer.json, byte-pair model | No document differs. With spaces instead of U+2581 in the pieces, a literal U+2581 becomes bytes, as in training |
| The same, unigram model | 128 documents differ. Those inspected are ties, such as `w`+`ww` against `ww`+`w` |
| transformers' `SentencePieceBackend` | Runs SentencePiece itself, but by its source does not decode byte tokens; needs transformers 5 |
| A given tokenizer.json, with only the start token, truncation and padding changed | No document differs |

The guess that a conversion would be exact for every model was wrong. Unigram models without byte
tokens now use `SentencePieceBackend`, and so do the models that the format cannot express. For the
type `qwen2`, `AutoTokenizer` discards the rules of tokenizer.json unless there is an `auto_map`.

Passages used to end after a line end, which a normalizer strips, so two words were joined. They now
end before a space that follows a word. That changed no token in the comparisons above.

## Speed

SentencePiece took nearly all the time. A byte-pair model never joins two bytes that are adjacent in no
piece, so a table of 65,536 bits finds exact word boundaries, and a cache per thread holds the words'
tokens. By itself it cut 31 MB on 3 loaded threads from 11.5 s to 1.9 s, with an identical shard. It is
not used where normalization or unigram scores reach across words.

1.0 GB of Linux 6.1's source, a file per JSON line, vocabularies of 32,000, 32 threads of an idle AMD
EPYC without AVX-512, three alternating runs:

| tokenizer | library alone | `prepare` |
| --- | --- | --- |
| SentencePiece, byte-pair | 73.5, 69.6, 60.7 s | 10.1, 10.2, 10.6 s |
| tokenizer.json, byte-level | 45.9, 41.0, 41.2 s | 26.5, 25.4, 25.7 s |

The libraries (SentencePiece 0.2.1, tokenizers 0.23) get whole files, of very uneven sizes, which
`prepare` cuts and spreads over the threads; that flatters it. With even documents, on 4 threads of a
machine with a load of 60 on 32 cores, two runs each:

| input | tokenizer | `prepare`'s share of the library's speed |
| --- | --- | --- |
| 100 MB in documents of 2,000 characters | tokenizer.json | 90%, 78% |
| 40 MB in documents of 100 characters | tokenizer.json | 106%, 132% |
| 100 MB in documents of 2,000 characters | SentencePiece, unigram | 82%, 95% |

At 100 MB/s the single thread that parses JSON is probably the limit; that was not profiled.

## Recognizing JSON Lines

Rewriting a sample as users save files showed that a file without an extension was read as prose if a
comment or a cut line came first. Any of the first four lines now counts. A text file that merely starts
with JSON gets an error that names `--format`, which is better than training on braces.

## Behaviour in 0.4.0

| input | treatment |
| --- | --- |
| JSON Lines | The `text` field of each line is a document. A line may have up to 1 GiB |
| Parquet | The `text` column of each row is a document |
| JSON Lines or Parquet with `messages` | Each line or row is a chat |
| Other UTF-8 text | The file is one document |
| gzip, zstd | The content is decompressed first |
| A directory | Every file below it is read, except hidden files, special files, `lost+found` and the `_` metadata beside the parts of a table. The summary counts those |
| A Delta Lake, Iceberg, Hudi or Paimon table, a directory with `_spark_metadata` or Databricks' `_committed_*`, or any file in one | Refused, because its files include deleted rows. Write its current rows to another directory |
| `-` | Standard input is read like a file, but cannot be Parquet |

`--text-field` names another field or column. `--format text` or `--format jsonl` overrides the detection of the format.
Line ends become LF, and byte order marks and empty documents are dropped.

Invalid input is an error that names the file and the line. `--skip-bad-lines` skips and counts such lines instead. An
empty JSON Lines file and a Git LFS pointer are invalid too. A compressed or Parquet file that is damaged, empty or not what
its name says is always an error, because the amount of lost text is unknown.
