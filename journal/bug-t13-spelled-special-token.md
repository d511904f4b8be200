# T13: A spelled-out special token becomes that token

**Found by** an independent model's test.

**How it showed.** With T5's tokenizer, 1,548 documents had 3,256 end tokens.

**Cause.** A unigram model has its special tokens as pieces, and SentencePiece always matches user-defined symbols.

**Fix.** Such a token is replaced by the tokens of its characters after encoding. transformers has no such step, so an export of these tokenizers still matches the spelling.

**Test.** `test_documents_have_only_their_start_and_end_tokens`.
