# F34: `verify` did not read `pinned/`

Found by a model's review.

**Symptom.** It passed a truncated checkpoint of a pinned step that a rollback had abandoned.

**Cause.** It listed only `checkpoints/`.

**Fix.** It checks the checkpoints and the commit log of each `pinned/N/`, at the cost of reading them.

**Tests.** `test_verify_reads_abandoned_pins`.
