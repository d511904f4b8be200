# T52: Masks refuse text that has its own separators

**Found by** an independent model's test.

**How it showed.** Files with several stories between `<|endoftext|>` could not use masks, even with an explicit
`training.end_of_document_token`.

**Cause.** The fix of T2 took every end token inside a document for the end of a turn.

**Fix.** Partial. The setting is accepted for `<|endoftext|>` and `<|end_of_text|>`, unless the chat template uses the
token. Other separators are still refused, because `</s>` also ends turns and a fork inherits the setting.

**Test.** `test_masks_accept_a_separator_inside_the_input`.
