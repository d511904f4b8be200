# T401: Rendered chats get no end token

**Found by** an independent model's tests.

**How it showed.** 300 chats that ended in `</s>` had no end token, with a Llama `tokenizer.json` that has `"normalized": true`
for it.

**Cause.** The library encodes such a token after a word as text. `WritePassage` took the spelling at the end of the text for the
token.

**Fix.** A document has its end token only if its tokens end with it, or with it and tokens that decode to whitespace. Otherwise
the token is appended, and in a chat it is an answer token if the spelling was. The text keeps the library's IDs.

**Test.** `test_checkpoint_tokenizers.py`: `test_rendered_chat_has_one_end_token`.
