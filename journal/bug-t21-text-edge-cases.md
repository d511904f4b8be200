# T21: A cut character, a long last line and U+10FFFD

**Found by** an independent model's test.

**How it showed.** `generate` printed invalid UTF-8, a last JSON line of 513 MiB was refused, and a trained tokenizer dropped U+10FFFD.

**Cause.** One invalid byte changes the decoding of the bytes before it. A missing line feed was taken for a cut. The context character was merged like any other.

**Fix.** Decoding restarts after the printed text, the reader reports cuts itself, and that character is never part of a trained token.

**Test.** `test_generate_keeps_characters_before_an_invalid_byte`, `test_last_json_line_may_exceed_half_of_the_limit`, `test_trained_tokenizer_keeps_the_continuation_character`.
