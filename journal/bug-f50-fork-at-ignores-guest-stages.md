# F50: `--fork-at` waits for a stage that has only guests

**Found by** an independent model's test.

**How it showed.** Three workers of stage 0 held every state, but waited without limit for a worker of stage 1.

**Cause.** A regression of F4's fix: the survey counted only home stages.

**Fix.** A worker also answers for the guest stages in its `metadata`. By itself that caused F61, and was undone. Guest stages now need the quorum of F81.

**Test.** `test_fork_at_forks_a_run_with_a_guest_stage`.
