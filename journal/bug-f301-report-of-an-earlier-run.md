# F301: an earlier run's report got the commits of a fork

**Found by** an independent model's random schedule ([the check](independent-check-0.4.0.md)).

**Symptom.** A worker got `SIGTERM` while it recorded a fork that undid a rollback. Its last report appended the fork's inherited commits to the earlier run's
`commits.jsonl` and TensorBoard files. No state or commit log was affected.

**Cause.** `CommitReporter` filled gaps from a reader that follows the directory's newest run, while it wrote the files of the process's run.

**Fix.** Both of its readers name the process's history. The worker's other readers already did, or run before it has joined.

**Test.** `test_signal_during_switch.py`.
