# F29: long address lists and large stop replies failed

Found by an independent model's test.

**Symptom.** A list of over 255 bytes was refused, and `stop` exited 1 on a large cluster behind a slow link.

**Cause.** The list was tested as a path, with a function that throws. The worker exited before it had sent the reply.

**Fix.** `IsDirectoryTarget` accepts any length. An exiting worker waits up to 60 s for its last replies.

**Tests.** `test_long_address_list_is_accepted`.
