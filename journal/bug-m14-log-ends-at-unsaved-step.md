# M14: The log ends at a step that no stage saved

**Found by** an independent model's test.

**How it showed.** With an interval of 10, a kill between two segments left the log at step 256, and the run replayed.

**Cause.** An append of several records was not atomic. A worker that caught up also logged up to the end of a batch, wherever that was.

**Fix.** Such an append first writes its records to `commits/pending`, which every reader counts as part of the log and a start completes. A catch-up logs only up to a checkpoint step. Cost: two more `fsync` calls per append of several records.

**Test.** `test_a_kill_between_two_log_segments_leaves_the_log_at_a_saved_step`.
