# F17: `pin` accepted a step that no worker stores

Found by an independent model's test.

**Symptom.** After a rollback, it confirmed a snapshot that had expired before it.

**Cause.** For a step that the given directory lacks, it inferred from the current policy that another worker has it.

**Fix.** It infers that only for origins and for the steps of the current run. An earlier step needs a directory that
stores it.

**Tests.** `test_snapshot_that_expired_before_a_rollback_is_refused`.
