# S8: `epochs` is wrong after a fork to new data

**Found by** an independent model's test.

**How it showed.** It was 9.33 after 0.01 passes over the new data.

**Cause.** The data position since step 1 was divided by the size of the new data.

**Fix.** It counts the tokens of the current sources, from the positions in the fork's origin. A source that returns keeps its earlier passes.

**Test.** `test_epochs_count_only_the_current_data`.
