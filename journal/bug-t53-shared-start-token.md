# T53: Text and chats that share only a start token do not mix

**Found by** an independent model's test.

**How it showed.** The manual's way to mix them was refused because their end tokens differ.

**Cause.** `MergeIdentity` required a common end delimiter.

**Fix.** A common start delimiter suffices too.

**Test.** `test_text_with_the_base_end_token_mixes_with_chats`.
