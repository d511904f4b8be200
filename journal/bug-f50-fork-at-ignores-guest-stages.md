# F50: `--fork-at` waits for a stage that has only guests

**Found by** an independent model's test.

**How it showed.** Three workers of stage 0 held every state, but waited without limit for a worker of stage 1.

**Cause.** A regression of F4's fix: the survey counted only home stages.

**Fix.** A worker also answers for the guest stages in its `metadata`, which a plain restart resumes too (A3). Stored copies still do not count. Cost: a stale worker that hosted every stage can fork alone if no other answers within 5 s, as a worker without a home stage can.

**Test.** `test_fork_at_forks_a_run_with_a_guest_stage`.

**Undone.** This fix caused F61, which is worse. The test is expected to fail.
