# T2: Document masks cut a chat at every turn

**Found by** an independent model's test.

**How it showed.** SmolLM2-135M-Instruct had loss 3.30 with `mask_documents`, and 0.77 without.

**Cause.** The mask ended at the end token, which in a chat also ends every turn.

**Fix.** `prepare` finds the tokens that occur only between documents, and records them in the shards' headers. The mask uses the end token, or else the start token. If neither qualifies, as with ChatML, `prepare` appends an unused end-of-text token to each document. Data without such a token is refused with masks.

It costs a second read of input that can contain these tokens, and one token per chat. An index of document offsets would need no token, but every stage derives its mask from the tokens in the boundary message, whose format would have changed. Stored runs keep their mask. A new run with masks refuses chats that 0.3.0 prepared, unless `end_of_document_token` is set.

**Test.** `test_masks_keep_chats_whole_and_apart`.
