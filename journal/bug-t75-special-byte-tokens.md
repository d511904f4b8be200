# T75: Special byte tokens

**Found by** an independent model's test.

**How it showed.** `generate` drops byte-fallback tokens that are marked special.

**Cause.** Decoding skipped every special token.

**Fix.** It keeps the byte tokens.

**Test.** `test_generate_prints_special_byte_tokens`.
