# F123: A refused fork keeps a stop's last commits out of some logs

**Found by** an independent model's test.

**How it showed.** `stop` arrived between the checks of a `fork` and its switch, so the fork was refused. After "Stopped after step 99", the workers'
logs ended at steps 99, 95, 95 and 95. A restart repaired them. Until then, `export` without the first directory can miss that step.

**Cause.** The fork's second round holds each disk thread for 8 s, and its refusal releases nothing. A stopping worker waits 5 s for its append.

**Fix.** None. A stopping worker that skipped the hold still failed one of the two runs in which the fork was refused, against two of two without
that change, so it was not kept.

**Test.** `test_every_worker_logs_the_commit_of_a_stop`, which is expected to fail. It depends on timing, and needs `FARPIPE_LONG_TESTS=1`.
