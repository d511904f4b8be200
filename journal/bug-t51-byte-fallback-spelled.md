# T51: `prepare` spells out byte-fallback tokens

**Found by** an independent model's test.

**How it showed.** If `tokenizer.json` listed its byte tokens as special, a line feed became the six characters `<0x0A>`.

**Cause.** The fix of T13 replaced every special token by its spelling.

**Fix.** The byte tokens of a model with `byte_fallback` are exempt.

**Test.** `test_byte_fallback_tokens_are_not_spelled_out`.
