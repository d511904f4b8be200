# M11: Snapshots that are announced as pinned are deleted

**Found by** an independent model's test.

**How it showed.** A change of `[checkpoint]` pinned snapshots, the user removed those pins, and the same change later announced pins that kept nothing.

**Cause.** The pins' tag is a hash of the two policies, so the earlier removal matched the new pins.

**Fix.** The tag is incremented past those that have a removal. Workers with the same pin files still make the same pins.

**Test.** `RetentionFilesTest.PinsAgainWhenAChangeIsRepeatedAfterItsPinsWereRemoved`.
