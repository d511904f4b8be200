# F17: `pin` accepted a step that no worker stores

Found by an independent model's test.

**Symptom.** After a rollback, it confirmed a snapshot that had expired before it.

**Cause.** For a step that the given directory lacks, it inferred from the current policy that another worker has it.

**Fix.** It infers that only for a running worker, and only for origins and the steps of the current run. Any other step
needs a directory that stores it. Still open: on a running worker, a step that expired under earlier `[checkpoint]`
settings is accepted with a warning. Removing every unconfirmed pin again was tried, but that also removed the pins of
steps whose holders are only cut off. Telling the two apart needs the worker to record whether it reaches all others.

**Tests.** `test_snapshot_that_expired_before_a_rollback_is_refused`,
`test_snapshot_that_expired_under_earlier_settings_is_refused`.
