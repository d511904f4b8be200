# F7: New workers start a second run

**Found by** an independent model's test.

**How it showed.** The workers of a new site, given a fork's own configuration, met each other first and trained from step 0.

**Cause.** A worker's first session settled its run.

**Fix.** Two new workers open a session only after each has asked all its `--join` addresses. A silent address delays a first start by its connection timeout.

**Test.** `test_new_workers_ask_every_join_address_before_they_start_a_run`.
