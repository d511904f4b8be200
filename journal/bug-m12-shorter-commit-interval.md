# M12: A shorter `commit_every` deletes the `keep_last` checkpoints

**Found by** an independent model's test.

**How it showed.** Steps 20 to 90 became 90 and 91 after one commit, without a pin or a notice.

**Cause.** The check at a start counted files, and retention counts step numbers of the new interval.

**Fix.** Both use `CountCommitsUntilExpiry`, and a step that would expire sooner than before is pinned.

**Test.** `RetentionFilesTest.PinsTheLastSavedStepsIfTheIntervalShrinks`.
