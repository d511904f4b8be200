# F81: Stale worker without a stage

**Found by** an independent model's test.

**How it showed.** A stale worker without `--stage` that starts 5 s early with `--fork-at` forks alone, which splits the run.

**Cause.** The survey counted each stage with a stored checkpoint as covered, so one worker could cover all.

**Fix.** The survey names the workers that answered, and those in their stored rosters. It is complete if at least two workers with commits are assigned every stage. Otherwise the workers with commits must be more than half of the known ones, or all known ones must have answered. Half suffices if new workers complete the home stages, as after a site's replacement. Workers absent for 10 minutes do not count, unless only one worker has commits.

This also covers two twins: an empty worker confirmed a stale worker's history, and a stale worker of a one-stage run needed no other answer.

Cost: after half of the workers without a stage are lost, `--fork-at` waits. It names them, and `farpipe fork` ends the wait. Stale workers that meet the rule can still fork, as one side of a partition can. A directory that was moved, or last used by 0.3.0, has no roster.

**Test.** `test_stale_worker_without_a_stage_does_not_fork_alone`, `test_empty_worker_does_not_confirm_a_stale_history`, `test_fork_command_ends_the_wait_for_a_retired_worker`.
