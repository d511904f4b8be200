# A13: files that were missing at a start were never tried again

**Found by** an independent model's test.

**Symptom.** Workers without `--stage` that started before their data was mounted stalled for good, and named no cause. A hung data
mount kept a later stage from starting. A failed `stat` of `data.initial_weights` ended a restart, and a replay waited
silently for deleted weights.

**Cause.** `Worker::OpenData` tried optional data once, without a timeout, and dropped the error. `CompleteConfig` did not catch
`filesystem_error`, and `StateChain::NeedsLoad` reported nothing.

**Fix.** Optional data is opened on its own thread until that succeeds, and the start waits 3 s for it. The node takes it later.
The log and `status` name the error, and `status` names missing weights. Restored weights still need a restart of one
worker of that stage, which the message says.

**Tests.** `test_availability.py`.
