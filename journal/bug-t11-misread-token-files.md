# T11: Wide tokens, copies and repeated files are accepted

**Found by** an independent model's test.

**How it showed.** LitData chunks, and 32-bit files that start with zeros, trained as 16-bit tokens. A copy of a training file passed as validation data. A review added that a file which matches two patterns was read twice per epoch.

**Cause.** Only the first 64 KiB were inspected, and files were compared by inode, and only across the two sides.

**Fix.** Samples from the whole file decide, and LitData's header is recognized. Files of equal length are compared by their tokens, and a source may match a file once. Dropping the second match instead would have changed stored runs' digests. For the same reason, the last two checks spare data that `data_sources/` lists.

**Test.** `test_wide_tokens_after_a_header_are_refused`, `test_copy_of_training_file_is_no_validation_data`, `test_file_that_matches_two_patterns_is_refused`.
