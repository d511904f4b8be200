# T32: An export drops the chat template after a worker joins a fork

**Found by** an independent model's test.

**How it showed.** With data of the base model's tokenizer and a chat model's weights, the export had no template and no `generation_config.json`.

**Cause.** A fork does not open the initial weights, so the joiner recorded only the data's settings, and `export` took the first record.

**Fix.** The joiner reads the checkpoint's settings if it has the files. If the first record of a run from initial weights has no template, the reader asks the other sources too. A record that starts after a fork, or without the weights' files, is marked as partial, and the reader prefers a complete one.

**Test.** `test_record_that_starts_after_a_fork_loses_no_chat_template`.
