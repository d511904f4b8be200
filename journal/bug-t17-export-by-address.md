# T17: `export` by address failed on frozen, relayed or slow workers

Found by an independent model's test.

**Symptom.** It failed after five minutes with one frozen replica, found no checkpoint of a relayed stage, and timed out
if a state took over 60 s to read.

**Cause.** Each attempt waited for every worker again, workers were only dialled directly, and a worker was silent while
it read.

**Fix.** The client first finds a route to each worker, and drops those without one and those whose inventory times out.
A worker reports progress while it reads or relays. A relay holds the state in memory, and moves 256 KiB per round trip.

**Tests.** `test_paused_replica_does_not_block_evaluate`,
`test_fork_and_evaluate_reach_a_worker_that_accepts_no_connection`.
