# Chats and the loss of their answers

## Problem

Chats had to be rendered by the user, and every token had a loss. Prompts were 63% of the tokens in a trial.

## Where the marks live

| option | verdict |
| --- | --- |
| A second file beside each shard | Every reader, digest, file list and cache would need it, and a lost one would silently train on prompts |
| Derive them from turn tokens while training | A sequence may start inside an answer, and not every template has such tokens |
| A bitmap after 16-bit tokens | Half the size, but two reads per block, and the header's count is known only at the end |
| **Bit 30 of 32-bit tokens** | Chosen. Block digests, the run ID and the checks of changed files cover it without a change. Chats are small |

The flag marks prompts, not answers, so plain text counts whole when it is mixed in. The header has a version of its own, so other readers refuse the file.

## The mean over a step

The mean of each microbatch's mean would weigh a microbatch with one answer token like one with a thousand, and would depend on the microbatch size.

| option | verdict |
| --- | --- |
| Sum the counts beside the gradients, and divide in the update | Changes the sums' encoding and the validation's messages, and the gradients' scale on the wire would vary with the share of answers |
| **The first stage counts the step, and sends the total with each microbatch** | Chosen. Nothing in the protocol changes |

Each replica of stage 0 therefore reads all sequences of a step once more. The mask costs a bit per token and 8 bytes per forward message, which the
ratio's budget includes. Masked rows still compute their logits; skipping whole blocks of them is untried.

## Rendering

Debian has no C++ implementation of Jinja. Chats need the `tokenizers` package anyway, so the existing Python child runs `jinja2`, as transformers does.
One process renders, twice per chat because of the scan for delimiters, and the encoding is parallel.

Most templates, SmolLM2's included, have no `{% generation %}` blocks, and transformers then returns an empty mask. Here an answer is what its message adds to the
rendered prompt. Where the template rewrites earlier answers, it ends at the template's next special token, and must contain the message's last line.

## Checks

- Every gradient equals PyTorch's with masked targets, exact and sampled, in bf16 and int8, with microbatches that have no target.
- IDs and masks equal transformers' for three templates, with and without blocks. With SmolLM2-135M-Instruct they are equal too, and the loss is within 0.2%.
- Masked rows make the last boundary's gradients uneven. SmolLM2-135M-Instruct on functions and their docstrings, where 27% of the tokens are answers, ended 16 steps of
  12,288 tokens at 2.659 with the defaults at 8x and no reserve, and at 2.720 uncompressed in bf16. That is one seed, and I do not know why the first is lower.
- Two differences were transformers' own. Its `GPT2Tokenizer` ignores SmolLM2's rule for digits, so the reference is `PreTrainedTokenizerFast`, as in an export.
  And if an answer's last character has two tokens, such as a dummy prefix and a line feed, it marks only the first.

## Behaviour in 0.4.0

`training.mask_documents` needs a token that occurs only between documents, and `prepare` records which one does. It reads
the input twice if a document could contain the start or end token.

| documents | attention stops |
| --- | --- |
| None contains the end token | After the end token |
| They contain it, as chats do, and have a start token | Before the start token |
| They contain it, and have no start token | After an unused end-of-text token of the tokenizer, which `prepare` appends to each document and names in its summary |

A run with masks is refused unless all its corpora share such a token. To mix plain text with chats, prepare the text with
the base model's `--end-token`. If the input has its own separator between texts, such as `<|endoftext|>` or `</s>`, make
that the `--end-token`, and set `training.end_of_document_token` to its ID. That is refused if the tokenizer's chat template
uses the token.

Each chat is rendered with the tokenizer's template as in transformers' `apply_chat_template`, with the record's `tools`, `documents` and
`chat_template_kwargs`. The IDs follow the rules of `tokenizer.json`, as those of the export do, even where a model's own tokenizer class ignores one.
Line ends are kept, a special token in a message is that token, and a chat has a start token only if the template renders one. The end token or a
separator may follow it. A chat without an answer, or one that the template rejects, is a bad line.
Chats are packed into sequences like any documents, so one may be cut.

| template | an answer is |
| --- | --- |
| With `{% generation %}` blocks | The output of each block, as with `return_assistant_tokens_mask` |
| Without | What each `assistant` message, except a chat's first message, adds to its generation prompt, including the end of its turn |
| Without, and it renders earlier answers differently from the last, as Qwen3's does | For those, the text up to the template's next special token |

If a template rewrites the earlier turns in another way, the chat is a bad line: add the blocks, and pass the template as `--chat-template`.

A step's loss is the mean over the answer tokens of all its microbatches, and is 0 if it has none. So is the validation loss, which must have some.
Every token of other token files counts, so plain text can be mixed in. A new run with this setting is refused if none of its training files has marks.
A fork can turn it on or off.
