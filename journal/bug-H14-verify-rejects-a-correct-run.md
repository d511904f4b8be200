# H14 and H271: `verify` rejected correct runs that had a faulty worker

**Found by** independent models' tests.

## H14: two complete sums

**Cause.** An update named only the microbatches of its sums. If a faulty worker and its successor had each added all of them, either sum could have been applied.

**Fix.** Every sum already carries the sum of its gradients' digests. The `update` event now logs it, and `verify` compares it with the `add` events, leaving out one process at a time.
A total with gradients of both, or with those of an excluded worker, is still a violation. So are two complete sums in the logs of earlier releases, which lack the evidence.

**Rejected.** Assuming that a worker without an `update` event never sent its sum. It may have, and a corrupt run would pass.

**Tests.** `TheTotalOfAnUpdateShowsWhichOfTwoCompleteSumsItApplied` and `test_verify_accepts_a_complete_sum_that_no_commit_used`.

## H271: an abandoned replay

**Cause.** An uncommitted state was excused only if its step was computed again after the exclusion. Nobody repeats the steps of a partition's side that the other side has committed.

**Fix.** A sound worker's state, and the differing messages and gradients of its step and the next, are excused if the epoch has ended and an excluded worker has an uncommitted state there too.
Had the faulty results been committed, that worker's states would be the committed ones, and that remains a violation. If its events are missing, a worker's states are excused only if it logged
the exclusion and its last update of the epoch was uncommitted. The simulator's checker keeps the strict rule.

**Limit.** `verify` recomputes nothing. Without the excluded worker's events, it cannot tell a wrong replay from a right replay of a wrong commit, and prints a note for both.

**Tests.** `AReplayIsAbandonedOnlyIfTheExcludedWorkerLeftTheCommitsToo` and `test_an_abandoned_replay_with_a_faulty_worker_is_no_violation`. Both use constructed events; the schedule that found it was not repeated.
