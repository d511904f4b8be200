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

## Behaviour in 0.4.0

A `tokenizer.json` gets the added tokens that the settings beside it list, as in transformers. They get the IDs that the
`tokenizers` library gives them, which closes gaps in the declared ones. The tokenizer of an existing
corpus is used unchanged. A SentencePiece model gets none, so training refuses its data if the settings add an ordinary
token. A fork to plain text cannot add one either.

A special token that is spelled out in a document stays ordinary text, so that no document can forge a turn. For chats that
a template has rendered, pass `--parse-special-tokens` with a `tokenizer.json`. They then get the IDs that the `tokenizers`
library gives, and no second start or end token. If any of a run's data was prepared like that, its prompts and exports
recognize special tokens too.

Each fork adds its data's settings, such as a chat template, to those of its parent. Every worker keeps a verified copy for each run,
so `export` and `generate` use the settings that a step was trained with. If no source has that copy, they fail and name it.
They also fail if the sources have only an earlier release's copy for other data, or one that may lack a chat template, for example because
no worker had the tokenizer beside its shards of chats. A fork of a stopped run to the whole corpus adds the template.
`--tokenizer` then supplies one.

The exported tokenizer gives a text the IDs that it had in training. A checkpoint's files change only as far as that needs:
they get the data's added tokens, its start and end tokens, and a class that keeps the rules of `tokenizer.json`.
A SentencePiece chat tokenizer with `legacy = false` keeps its own rule for the leading space: it adds none after a special
token or, unlike training, to a text that starts with one. An added token that the settings list, but that the data has as
text, is left out. `add_prefix_space` and `add_bos_token` tell llama.cpp's converter what precedes a prompt. It reads the first
only for a `llama` model, so run a `qwen2` or `qwen3` model whose tokenizer adds no space, like those of `--no-leading-space`, of the benchmark corpus and of release 0.3.1, with
`--override-kv tokenizer.ggml.add_space_prefix=bool:false`. `export` prints that option for such a model, and writes it
into the export's `README.md`.
