# F403: `fork PARENT` takes a worker's `state/` for an output directory

**Found by** a model's review, and shown by an independent model's test.

**How it showed.** `fork DIR`, where `DIR/state` was a stale worker's state directory, skipped every check of a cluster. Step 693 became step 90.

**Cause.** `IsOutputDirectory` went by the names `state`, `workers` and `secret`, which the walkthrough uses too. Six other functions had their own guesses.

**Fix.** `ClassifyDirectory` decides by the content. A worker's directory has an address, content in its metadata, or its own reports. The output of `train` has a state directory that is no worker's, and that of `launch` has its own record of the run. `fork`, the search for the secret and for the inputs, `pin` and the worker's check of `--state-dir` use it.

Two functions still test names, because they ask something else: `CheckOutputDirectory` whether the other command has left files, and `FindReportDirectory` where a `commits.jsonl` may be.

**Cost.** None for the documented layouts.

**Test.** `test_parent_of_a_state_directory_is_no_output_directory`, for `state/` and for `workers/NAME`.
