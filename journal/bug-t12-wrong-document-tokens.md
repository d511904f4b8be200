# T12: Documents get the wrong start or end token

**Found by** an independent model's test.

**How it showed.** A lone `tokenizer.json` gave no start token, and a checkpoint's `tokenizer.model` always ended documents with `</s>`.

**Cause.** The post-processor was read only from the settings beside the file, and those settings only for a `tokenizer.json`.

**Fix.** Both formats use the file itself and its settings.

**Test.** `test_documents_have_only_their_start_and_end_tokens`.
