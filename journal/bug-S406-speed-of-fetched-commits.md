# S406: fetched commits were timed

**Found by** an independent model's tests of 074dfce0: 510M tokens/s in TensorBoard, for a run of 66K.

**Cause.** A step's time was the gap between two arrivals. That is wrong for commits that a worker fetches after a restart or a partition, or reads from its sockets after a pause.

**Fix.**

- After a start, the clock begins with the first single step that follows the stored and the fetched ones. That also corrects the progress line and `summary.json`.
- Commits that arrive together get one point, over all steps since the previous point. `launch` does the same.
- A point that would be over four times as fast as the progress line's estimate waits for further steps. That bounds the error for queued commits, which arrive singly.

Holding a point back until the next commit shows that it was on time would be exact, but TensorBoard discards points after one whose step goes back.

**Cost.** A restarted worker's own speed begins two steps later. `status` has another timer.

**Tests.** `test_fetched_commits_have_no_speed_in_tensorboard`.
