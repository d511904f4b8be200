# F3: `fork` without a step rolled back

Found by an independent model's test.

**Symptom.** With a stage's workers down, reached only by relay, or still restarting from another fork, `fork` started
from a mirrored snapshot and exited 0.

**Cause.** It took the newest commit that was complete among the workers that it could dial.

**Fix.** The step is the last commit that any answer names, or the fork fails, also in a dry run. A worker that accepts
no connection is asked through the contact's sessions (`QueryRelay`). `fork` returns once the contact reaches the
switched workers again, or after 20 s. A worker that has just started delays `fork`, `stop` and `export` for up to 5 s
while it finds its peers. One side of a partition that holds every stage can still be forked alone.

**Tests.** `test_fork_without_a_step_never_rolls_back`,
`test_fork_and_evaluate_reach_a_worker_that_accepts_no_connection`,
`test_commands_directly_after_a_fork_reach_every_worker`.
