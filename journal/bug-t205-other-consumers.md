# T205: llama.cpp and transformers change the IDs of an export

**Found by** an independent model's tests.

| consumer | default without the key | key that the export now writes |
| --- | --- | --- |
| llama.cpp | A leading space for a SentencePiece vocabulary | `add_prefix_space` |
| llama.cpp | A start token, also for a run with document masks, which has none | `add_bos_token` |
| transformers 4 | Disables the leading space of a byte-level pre-tokenizer | `add_prefix_space`, which the export used to erase |
| transformers 4.57 and 5 | Takes over 100,000 tokens for Mistral's, and advises another pattern | `transformers_version` |

**Check.** `llama-tokenize` read a vocabulary that the `gguf` package wrote from the export, as the converter does. Its IDs differed from those
of training for 6 of 6 texts with 0.3.1, and for none now, with and without masks. The converter itself was not run.

## `qwen2` and `qwen3`

In the stored copies of the converter that were read, `Qwen2Model.set_vocab` calls `_set_vocab_sentencepiece` if `tokenizer.model` exists. That takes the
pieces, scores, types and special tokens, but neither the file's normalizer nor `add_prefix_space`, which `LlamaModel` reads itself. llama.cpp then defaults to a space.

| option | why not |
| --- | --- |
| Omit `tokenizer.model` | The converter then takes `tokenizer.json` for a byte-level vocabulary, and stops unless the hash of a test text's IDs is that of a published model. Nobody could convert the export |
| Export as `llama` | That class has no QK-norm. For `qwen2` it adds a trainable bias to `o_proj`, so the export would be another model than the run's |
| Name Llama's class only in `architectures` | Consumers that select their code by that key would drop the biases or the norms |
| Write GGUF in `export` | A second model format to keep current, and the converter would still be wrong for the usual export |
| Export pieces that absorb the added space | "▁a" at the start would have to mean "a", and " a" everywhere else |
| Tell both the exporter and whoever gets the directory | Kept for stored tokenizers: a warning, and a `README.md`, which model hubs show. It is no fix; theirs belongs in the converter |
| **Train tokenizers with a dummy prefix** | Chosen in a second attempt |

The first attempt rejected the dummy prefix because every new corpus gets other tokens. But `prepare` does not know the model type, no reader assumes
the absence of that space, and it is SentencePiece's default and Llama 2's. It is lossless: " a" becomes "▁▁a". The cost is one upgrade step: `--no-leading-space`
rebuilds an earlier corpus byte for byte. `scripts/build_corpus.py` passes it, so that the recorded losses stay reproducible.

It had a twin. The library adds no prefix to an empty text, so a document that starts with a literal U+2581, which is encoded as bytes, lacked the
space that the export adds. It has it now, also with a given lossless model.

**Check.** For a `qwen3` export, `llama-tokenize` (build 9222) read a vocabulary that was written as `_set_vocab_sentencepiece` does, without
`add_space_prefix`. Its IDs equalled those of SentencePiece and transformers for 0 of 7 texts before, and for 7 of 7 now. The converter is not packaged, and was not run.

## No export of a stored tokenizer is right by default

A third attempt ran the real converter, from the source package of llama-cpp-python 0.3.38, and `llama-tokenize` (build 9222). The models had a tokenizer of `--no-leading-space`.
The table counts the texts, of 7, that got SentencePiece's IDs.

| export | `qwen2` | `qwen3` | other effect |
| --- | --- | --- | --- |
| As it is | 0 | 0 | |
| The same, then `llama-quantize --override-kv tokenizer.ggml.add_space_prefix=bool:false IN OUT COPY` | **7** | **7** | The GGUF file then needs no option. The notice now says so |
| Without `tokenizer.model` | Not run | The converter fails | "BPE pre-tokenizer was not recognized" |
| `architectures` names Llama's class | 7 | The converter fails on `k_norm` | transformers still loads `qwen2`. A consumer that selects its code by that key gets a class without the biases; none was run |
| Only `text_config.architectures` does | 7 | Not run | transformers raises `AttributeError` |

The export cannot do better, for three reasons:

- **No file reaches the key.** llama.cpp adds the space to every SentencePiece vocabulary unless the GGUF file has `add_space_prefix`. `Qwen2Model.set_vocab`, which `qwen3` inherits, never writes it, whatever the directory has.
- **No other vocabulary type is available.** Without `tokenizer.model`, the converter needs the hash of a published tokenizer. Its only other path is for one DNA tokenizer.
- **No vocabulary absorbs the space.** llama.cpp turns the prompt "b" into "▁b", which must give the token "b". The prompt "\n b" ends with the same "▁b", which must give the token "▁b". Merges see only
  adjacent pieces, so the two differ only if a piece spans the newline, and the model has no embedding for such a piece.

Omitting the file would replace the wrong first token by a refusal. But that error advises registering the tokenizer as byte-level BPE, which is wrong too, and the export would no longer have the file
whose digest the corpus names. A false `architectures` would risk a model without its biases, which is worse than a space, and would leave `qwen3` as it is. The fix is two lines in the converter.

**Tests.** `test_library_ids.py`.
