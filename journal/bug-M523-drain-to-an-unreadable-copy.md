# M523: a drain trusted a copy that had not been read back

**Found by** an independent model's test of the fix of M520.

**How it showed.** The recipient's disk failed every read of a pinned step. The only other holder printed `Drained`, and the step could not be exported afterwards.

**Cause.** `HandoverPlanner::PlanHandover` counted each rewritten copy until its read-back failed.

**Fix.** A committed snapshot or pin is handed over once a staying worker has verified it (`StateView::verified_holders`). `confirmed_holders` would also wait for the tokenizer, which the drain checks by itself.

**Limits.** Only the first copy must be verified. A last commit that is no snapshot is not read back, as for any commit.

**Test.** `test_drain_is_incomplete_while_its_recipient_cannot_read_a_snapshot`.
