# S13: the status of a launch omits workers that never joined

**Found by** a model's review.

**Symptom.** If a site is cut off from the start, `status LAUNCH_DIR` lists one side only, without an alert. That can be the minority.

**Cause.** A status lists the workers that its reporter's side has met, and is not compared with the launch's worker directories.
`IsConclusive` in `monitor/run_locator.cc` counts only those workers, so either side looks like a majority.

**Still open.** No fix was attempted. One must raise no alert during a normal start.

**Test.** `test_status_of_a_launch_lists_workers_that_never_joined` is expected to fail.
