# F17: `pin` accepted a step that no worker stores

Found by an independent model's test.

**Symptom.** After a rollback, it confirmed a snapshot that had expired before it.

**Cause.** For a step that the given directory lacks, it inferred from the current policy that another worker has it.

**Fix.** It infers that only for a running worker, and only for origins and the steps of the current run. Any other step
needs a directory that stores it. A step may also have expired under earlier `[checkpoint]` settings. Removing every
unconfirmed pin again was tried, but that also removed the pins of steps whose holders are only cut off. So the worker
records in `pins_shared` whether it reaches all others and their disks work. If it does, and a stage has no holder after
10 s, `pin` removes its pin and fails. While a worker is away, the pin is accepted with a warning.

**Tests.** `test_snapshot_that_expired_before_a_rollback_is_refused`,
`test_snapshot_that_expired_under_earlier_settings_is_refused`.
