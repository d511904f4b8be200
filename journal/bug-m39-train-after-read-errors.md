# M39: `train` replays after transient read errors

**Found by** an independent model's test.

**How it showed.** After read errors in its first second, `train` replayed from step 1 instead of resuming after step 589.

**Cause.** The fix of M19 made only workers read their checkpoints again.

**Fix.** `train` reads again for up to 10 s, while an unreadable checkpoint would shorten the replay. The cost is that delay before a replay that is needed.

**Test.** `test_train_does_not_replay_after_transient_read_errors`.
