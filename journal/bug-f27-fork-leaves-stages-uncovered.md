# F27: A fork leaves stages without a worker

**Found by** an independent model's test.

**How it showed.** `fork` exited 0 and the run stalled: after a longer sequence left room for two of four stages, or after a change to data that the first worker lacked.

**Cause.** Each worker checked only that one stage fits. And a worker without `--stage` and `--join` insisted on the data at every start, although only a new run needs that.

**Fix.** `fork` is refused if the workers that answer could host fewer different stages than before. That worker needs the data only at its first start. A `--fork-at` on stopped workers does not add up their capacities, because more may be about to start.

**Test.** `test_a_fork_is_refused_if_its_stages_no_longer_fit`, `test_the_first_worker_without_a_stage_restarts_without_the_data`.
