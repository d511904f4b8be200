# T5: An export loses added tokens and the data's chat template

**Found by** an independent model's test.

**How it showed.** Trained IDs decoded to nothing, and tokenizers with swapped added tokens passed as equal.

**Cause.** Every added token counted as special, special tokens were not compared, and the checkpoint's files replaced the data's.

**Fix.** All tokens are compared. Only special tokens that the data cannot contain may differ, and the data may add tokens. The export has the larger vocabulary and the data's template. Other differences are refused by name.

**Test.** `test_export_encodes_decodes_and_stops_as_in_training`, `test_disagreeing_tokenizers_are_refused_by_name`.
