# T25: A subspace export has wrong gradients with checkpointing

**Found by** a model's review.

**How it showed.** After two forward passes, the first was recomputed with the anchors of the second.

**Cause.** The boundaries read the last `input_ids` from the model.

**Fix.** The IDs are an argument of each layer's call, which checkpointing keeps.

**Test.** `test_gradient_checkpointing_keeps_the_gradients_of_an_export`.
