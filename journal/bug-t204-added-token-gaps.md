# T204: Declared IDs of added tokens are not the library's

**Found by** an independent model's review.

**Cause.** `tokenizers` (0.22 and 0.23 were tried) ignores the IDs in `added_tokens`. It numbers new tokens in the order of the list, from the
model's token count. farpipe took the declared IDs, so gaps and another order both gave another end token.

**Fix.** One function, `RenumberAddedTokens`, applies the library's rule wherever a `tokenizer.json` is read. A corpus and an export declare
the assigned IDs in every list, because llama.cpp's converter reads those. An `eos_token_id` that was declared for a renumbered token is
ambiguous, so the text of `eos_token` decides. A gap in the model's own IDs can give two tokens one ID, which is refused. So is a new run on
an earlier corpus with a wrong delimiter; a stored run continues, and exports the ID that it trained.

**Tests.** `test_library_ids.py`.
