# M53: A damaged tokenizer is replicated

**Found by** an independent model's test.

**How it showed.** One flipped bit in `tokenizer/tokenizer.json` reached a replacement worker and its export.

**Cause.** The recorded tokenizer had no checksum.

**Fix.** None of its own: the sender now reads `tokenizer/record`, which has a checksum. A directory without an intact `record` still sends its unverified copy.

**Test.** `test_damaged_tokenizer_is_not_replicated`.
