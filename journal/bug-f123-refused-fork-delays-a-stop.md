# F123: A refused fork keeps a stop's last commits out of some logs

**Found by** an independent model's test.

**How it showed.** `stop` arrived between the checks of a `fork` and its switch, so the fork was refused. After "Stopped after step 99", the workers'
logs ended at steps 99, 95, 95 and 95. A restart repaired them. Until then, `export` without the first directory can miss that step.

**Cause.** The fork's second round holds each disk thread for 8 s, and its refusal releases nothing. A stopping worker waits 5 s for its append.

**First attempt.** A stopping worker that skipped the hold still failed one of the two runs in which the fork was refused, against two of two without
that change, so it was not kept.

**Fix.** A [lease on retention](retention-lease.md) replaces the hold, so a fork delays no write. The limit of 5 s was a second cause, which a slow
disk shows without any fork: a stopping worker now waits for its append until the disk counts as hung.

**Test.** `test_every_worker_logs_the_commit_of_a_stop`. It blocks the fork's check and one worker's append instead of delaying them.
