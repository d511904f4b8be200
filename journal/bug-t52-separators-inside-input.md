# T52: Masks refuse text that has its own separators

**Found by** an independent model's test.

**How it showed.** Files with several stories between `<|endoftext|>` could not use masks, even with an explicit
`training.end_of_document_token`.

**Cause.** The fix of T2 took every end token inside a document for the end of a turn.

**Fix.** The setting is accepted for `<|endoftext|>` and `<|end_of_text|>`. Any other added token, such as `</s>`, may
also end turns, so it is accepted only if the user gives the setting or the run already uses that data. A fork to new data
that only inherits the setting is refused. So is a token that the chat template uses, because the token files do not show
whether such text is a chat.

**Test.** `test_masks_accept_a_separator_inside_the_input` and `test_masks_accept_a_separator_with_another_name`.
