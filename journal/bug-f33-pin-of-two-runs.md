# F33: `pin` accepted directories of different runs

Found by a model's review.

**Symptom.** It confirmed a pin that the run with fewer forks ignored, and copied each run's pins to the other.

**Cause.** It took the longest history, and compared no run IDs.

**Fix.** It refuses directories whose histories are not prefixes of one history, before it writes anything.

**Tests.** `test_directories_of_different_runs_are_refused`.
