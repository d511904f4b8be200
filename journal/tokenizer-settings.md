# An imported tokenizer leaves as it came

## Problem

An export rebuilt `tokenizer_config.json` and the post-processor, so that the IDs of a text equalled those of training. For a checkpoint
that was wrong: Llama 3's `<|eot_id|>` split into text, the start token became the end token, and the chat template, the padding token and
`generation_config.json` vanished. `prepare` added no start token, and took the end token from `tokenizer_config.json` where `config.json` named another.

A worker saved its copy of the tokenizer on the start-up thread while the disk thread created the directory. It usually lost, and the error
was caught and dropped. Without the copy, a fork to another tokenizer's data passed, and `export ADDRESS` could compare only sizes.

## Options

| option | result |
| --- | --- |
| Merge known keys into the generated configuration | Not built: every release of transformers adds keys and files |
| Read the checkpoint again at export | Not built: the checkpoint is not needed after the first commit, and `export` often runs elsewhere |
| Put the files into stage 0's state | Not built: 3 to 30 MB in every checkpoint, and digests that depend on a chat template |
| **Copy the files verbatim** from the checkpoint to the run's record, and serve the record to clients | Chosen |

The files lie in `tokenizer_source/`, not beside the shards, because `prepare --overwrite` leaves a user's JSON files alone, and stale ones
would be taken for the settings of a newly trained model. The checkpoint's files replace the corpus's: shards prepared with a base model's
tokenizer are right for its chat model, whose template must survive.

For the same reason the check against `data.initial_weights` compares vocabularies and not digests. Base and chat models differ in special
tokens, and an export of release 0.2.0 rewrote `tokenizer.json`.

The record is now written by the first job of the disk thread, after the directory and before any checkpoint. Shards that were copied
without their tokenizer still have its digest recorded.

## Permissions

A fixed mode of 0600 for outputs would break the packaged unit, whose unprivileged user reads the corpus. So an output loses only the group's
and others' bits that some input denies, through the umask, before the first byte is written. An input's ancestors count unless they contain the output too.

## Special tokens in documents

The `tokenizers` library recognizes a special token in any text, which rendered chats need. A web page can then end a turn or a document, so `prepare` keeps them as text
unless it gets `--parse-special-tokens`. It says so if the input spells out the end token. Detecting chats instead would let one document change how all are read.
The choice is recorded in `document_tokens.json`, so that prompts and exports follow training, but a later `prepare` with that corpus's tokenizer does not inherit it.
SentencePiece never recognizes its control tokens in a text, so there the option is refused rather than imitated.
