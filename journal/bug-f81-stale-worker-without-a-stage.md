# F81: Stale worker without a stage

**Found by** an independent model's test.

**How it showed.** A stale worker without `--stage` that starts 5 s early with `--fork-at` forks alone, which splits the run.

**Cause.** `ForkSurvey::AddWorker` counts each stage with a stored checkpoint as covered.

**Fix.** Not attempted.

**Test.** `test_stale_worker_without_a_stage_does_not_fork_alone`, which is expected to fail.
