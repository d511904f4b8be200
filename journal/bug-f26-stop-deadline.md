# F26: `stop` discarded slow steps after 120 s

Found by an independent model's test.

**Symptom.** It did so if a replica had just restarted.

**Cause.** Each worker derived a deadline from its own last step interval, which is near 0 after catching up. The
earliest deadline ended the run.

**Fix.** Only the requester has a deadline. The request collects the longest of every worker's last four intervals, of
which the first begins at the worker's start.

**Tests.** `StopRequestTest.ARestartedWorkerDoesNotShortenTheWaitForSlowSteps`.
