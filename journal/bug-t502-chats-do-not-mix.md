# T502: One chat that mentions the base model's end token prevents mixing with text

**Found by** a tester.

**How it showed.** A run without document masks was refused: "ends documents with token 257, but the files before it use token
256".

**Cause.** `prepare` finds no unused separator for such chats, and `MergeIdentity` demanded a common delimiter of corpora with
different end tokens.

**Fix.** Chats need none to be mixed. Document masks check for one themselves, and their exception for a text separator does not
apply to such a mixture.

**Test.** `test_checkpoint_tokenizers.py`: `test_chats_without_a_separator_mix_with_text_unless_documents_are_masked`.
