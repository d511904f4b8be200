# F528: a new worker with a commit of its own clears a lost roster (open)

**Found by** an independent model's test of the fix of F507.

**How it shows.** A stale worker has lost `metadata` and `audit_findings`. It meets a new worker that has restored from the archive, or has trained alone, and then forks without options.

**Cause.** `WorkerRoster::MergeLossAge` and `ForkQuorum::MayLackWorkers` take a commit for an intact roster.

**Proposed fix.** Require a roster that listed the stale worker before this meeting. The loss must then not spread through a healthy cluster by way of its recent joiners.

**Test.** `test_new_worker_with_its_own_commits_does_not_replace_a_lost_roster`, an expected failure.
