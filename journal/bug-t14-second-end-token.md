# T14: Every ChatML chat gets a second end token

**Found by** an independent model's test.

**How it showed.** The shards had 1,200 end tokens for 900 turns.

**Cause.** Only the last token was compared, and ChatML ends with a line feed.

**Fix.** Trailing whitespace is ignored in that comparison.

**Test.** `test_masks_keep_chats_whole_and_apart`.
