# F614: a fork to AdamW could keep its delayed microbatches

**Found by** an independent model's test.

**Cause.** The fork dropped them only if its parent met all three conditions for them. A parent with a learning rate of 0.05 met two.

**Fix.** It drops them if it fails any condition that its parent meets.

**Test.** A case of `test_fork_keeps_the_delay_only_where_its_loss_is_known`.
