# H92: Replacing an excluded worker hides its wrong commits

**Found by** an independent model's test.

**How it showed.** A stage's only replica committed wrong steps and was excluded, and `status` named the rollback. Once a replacement started with an
empty directory, as the worker's error message advises, `status` showed health `ok` and no alert, while the run continued from the wrong commits. A
new name at the same address has the same effect.

**Cause.** The advice is only the `error` of an absent worker's row (`StatusService`, `InvalidationLog::DescribeExclusion`).
`WorkerRoster::ListAbsentWorkers` drops that row when its name or address is reachable again, and after 24 hours, although no rollback has left the
steps behind.

**Fix.** The status has `unaudited_exclusions` and the alert `unaudited_commits`, which come from the stored suspicions and not from the list of
workers. They last until a rollback has left the step behind. The alert is a warning, because nothing else clears it and the steps may be right.

**Test.** `test_replacement_of_an_excluded_worker_keeps_the_rollback_advice`.
