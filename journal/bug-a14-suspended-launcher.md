# A14: a suspended launcher blocked its workers

**Found by** a model's review.

**Symptom.** After `SIGSTOP` or Ctrl-Z to `launch`, nothing committed.

**Cause.** A worker's event loop waited until the launcher had read its previous report, so that a run cannot outpace its faults.

**Fix.** A worker waits only while the launcher is not suspended. Otherwise it keeps its newest commits for a later report, and
the launcher reads the rest from the commit logs. With a fault schedule, workers still wait: the first version let them outpace it.

A thread of the launcher suspended each worker whose `speed` is below 1, which could therefore stay suspended with it. The limiter is now a process
of its own. A timer in the worker that sends itself `SIGCONT` was rejected: it would also end the fault `pause`.

**Still open.** The other parts of A14 have no test: a
[lost origin](line-of-forks.md#a-lost-origin) cannot be recomputed without the earlier run's data, and a guard ends the cycles of
`ChooseHosting`. A worker at a steady 10% of its speed gives 0.98 to 1.00 of the goodput with it dead in `IntermittentStragglerTest`, also before the fix of
[A417](bug-A417-intermittent-straggler.md), which covers a worker that is slow in bursts.

**Test.** `test_workers_commit_while_their_launcher_is_suspended`. `test_slow_worker_is_not_suspended_with_its_launcher`.
