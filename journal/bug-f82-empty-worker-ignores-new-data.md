# F82: Empty worker ignores new data

**Found by** an independent model's test.

**How it showed.** An empty stage-0 worker ignores a new `--set data.train` if a fork has the same step and settings.

**Cause.** `HasAdoptedRequestedFork` cannot tell new data from a faulty copy (F60). Release 0.3.0 exited with an error.

**Fix.** Not attempted.

**Test.** `test_empty_replacement_does_not_ignore_new_data_options`, which is expected to fail.
