# T28: `generate` and the export start a prompt differently

**Found by** a model's review.

**How it showed.** Without a start token, only `generate` prepended the end token, so greedy texts differed.

**Cause.** Each had its own rule.

**Fix.** They share one. A checkpoint's tokenizer decides itself; otherwise the end token is prepended if a document attended to it in training.

**Test.** `test_generate_starts_and_stops_like_the_export`.
