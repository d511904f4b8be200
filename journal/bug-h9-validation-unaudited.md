# H9: A wrong validation loss commits

**Found by** an independent model's test.

**How it showed.** A worker whose validation passes rounded wrongly changed the records' validation loss. The states were right.

**Cause.** Audits sample only training microbatches.

**Fix.** None yet. Two designs were considered and not built. Computing each validation microbatch on a second route doubles its time and bytes, and does not show who is wrong.
Auditing one validation microbatch per replica reuses the votes, but every stage's receipt must then wait for validation, and the messages need a provenance for workers that die.

**Test.** `test_wrong_validation_pass_changes_no_commit`, which is expected to fail.
