# F508: Two disjoint majorities fork, after replacements

**Found by** an independent model's test of the fix of F400.

**How it showed.** b and c were cut off, and d and e replaced them. a, d and e forked as 3 of 5, and b and c as 2 of 3. The run split, and no data was deleted.

**Cause.** `ForkQuorum::FindForceReason` counted new workers if any one worker had met the absent ones.

**Fix.** A worker that started without a roster counts only if it has itself met every absent worker. Otherwise it can only break a tie.

**Cost.** If more than half of the workers are replaced at once, `fork` needs `--force` for 24 hours.

**Still open.** Two equal halves can both fork if each has a replacement. Refusing that made `--force` necessary after the replacement of one of two workers, which `test_run_finishes_with_a_damaged_abandoned_pin` forks without it. Also, a replacement counts once it has restarted, because the stored roster does not say which workers it has met. That needs a stored mark for each entry.

**Tests.** `ForkQuorumTest.ReplacementsDoNotCountAgainstWorkersThatTheyHaveNotMet`, and `test_replacements_do_not_complete_a_majority`, whose last check shows the restart.
