# S13: the status of a launch omits workers that never joined

**Found by** a model's review.

**Symptom.** If a site is cut off from the start, `status LAUNCH_DIR` lists one side only, without an alert. That can be the minority.

**Cause.** A status lists the workers that its reporter's side has met, and is not compared with the launch's worker directories.
`IsConclusive` in `monitor/run_locator.cc` counts only those workers, so either side looks like a majority.

**Fix.** Once the launch has committed a step, its status adds the missing workers of `[cluster]` as unreachable. They raise an alert 30 s
after their start, and leave the list after 24 hours, as retired workers do. A side is a majority only if it reaches more than half of the
worker directories. Workers that a fault schedule adds are listed only once they have joined.

**Tests.** `test_status_of_a_launch_lists_workers_that_never_joined`,
`test_a_worker_that_never_joined_raises_an_alert_only_after_its_start`.
