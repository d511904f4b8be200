# A502: unusable AWS settings stopped or hung a run with commits

An independent model's tests found it.

**How it showed.** The credentials file of `AWS_PROFILE` disappeared. At the next fork or restart, `train` exited, and workers stayed alive without a node.

**Cause.** `S3Client` read its settings in its constructor, which the archiver calls outside its error handler. In a worker that happened within a handshake, which took the exception for a failed connection.

**Fix.** The client loads its settings and its module at the first request, and again until that succeeds, so they fail like any refusal. An exception during the start of a node ends the worker with its message.

**Test.** `test_a_run_with_commits_outlasts_its_missing_credentials` and `test_train_resumes_with_half_a_key_pair`. The exit after another exception has no test, because no other input is known to cause one.

**Cost.** None.
