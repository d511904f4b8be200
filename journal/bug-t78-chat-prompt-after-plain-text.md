# T78: Chat prompt after plain text

**Found by** an independent model's test.

**How it showed.** After a chat checkpoint trains on plain text, `generate` and the export encode chat prompts differently.

**Cause.** Only the export also parses special tokens for a template.

**Fix.** Not attempted.

**Test.** `test_generate_encodes_a_chat_prompt_like_the_export`, which is expected to fail.
