# T78: Chat prompt after plain text

**Found by** an independent model's test.

**How it showed.** After a chat checkpoint trains on plain text, `generate` and the export encode chat prompts differently.

**Cause.** Only the export also parses special tokens for a template.

**Fix.** If the export would find a special token in the prompt, `generate` uses the export's rules. Cost: such a prompt needs the Python
package `tokenizers` even if the run has a SentencePiece model.

**Tests.** `test_generate_encodes_a_chat_prompt_like_the_export`,
`test_generate_parses_the_chat_prompt_of_a_sentencepiece_checkpoint`.
