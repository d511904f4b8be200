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

**Limit.** By its source, the converter reads `add_prefix_space` for Llama but not for Qwen, so no file of an export can set it there.

**Tests.** `test_library_ids.py`.
