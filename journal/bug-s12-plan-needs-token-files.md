# S12: `plan` fails with masks and no token files

**Found by** a model's review.

**How it showed.** `plan` asked for `end_of_document_token`, although it is documented to need no data.

**Cause.** It completed the configuration as a run does.

**Fix.** It plans without masks if the data does not give the token, and leaves that token unset in its output. No prediction depends on masks.

**Test.** `test_document_masks_need_no_token_files`.
