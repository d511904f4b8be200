# H14 and H271: `verify` rejects some correct runs that had a faulty worker

**Found by** independent models' tests. **Both are open: the attempt below was undone,** and is in [a patch](patches/verify-unused-sums.patch).

## Why it was undone

An independent tester made `verify` pass two corrupt runs that it had rejected before. A false violation is the lesser fault.

- A faulty replica commits alone while two sound ones are paused. They return, compute that step differently, and it is excluded. An excluded worker always has an uncommitted
  state after its last commit, so the rule for H271 excused the wrong commit too. It never asked who had authored the committed state.
- A faulty worker's own sum was committed, and its peers' sums were not. The rule for H14 named theirs as the applied one, because it never asked which update was committed.

A next attempt must start from the committed state's authors, and needs both schedules as tests.

## H14: two complete sums

**Cause.** An update named only the microbatches of its sums. If a faulty worker and its successor had each added all of them, either sum could have been applied.

**Attempt.** Every sum already carries the sum of its gradients' digests. The `update` event now logs it, and `verify` compares it with the `add` events, leaving out one process at a time.
A total with gradients of both, or with those of an excluded worker, is still a violation. So are two complete sums in the logs of earlier releases, which lack the evidence.

**Rejected.** Assuming that a worker without an `update` event never sent its sum. It may have, and a corrupt run would pass.

**Tests in the patch.** `TheTotalOfAnUpdateShowsWhichOfTwoCompleteSumsItApplied` and `test_verify_accepts_a_complete_sum_that_no_commit_used`.

## H271: an abandoned replay

**Cause.** An uncommitted state was excused only if its step was computed again after the exclusion. Nobody repeats the steps of a partition's side that the other side has committed.

**Attempt.** A sound worker's state, and the differing messages and gradients of its step and the next, are excused if the epoch has ended and an excluded worker has an uncommitted state there too.
Had the faulty results been committed, that worker's states would be the committed ones, and that was meant to remain a violation. If its events are missing, a worker's states are excused only if it logged
the exclusion and its last update of the epoch was uncommitted. The simulator's checker keeps the strict rule.

**Limit.** `verify` recomputes nothing. Without the excluded worker's events, it cannot tell a wrong replay from a right replay of a wrong commit, and prints a note for both.

**Tests in the patch.** `AReplayIsAbandonedOnlyIfTheExcludedWorkerLeftTheCommitsToo` and `test_an_abandoned_replay_with_a_faulty_worker_is_no_violation`. Both use constructed events; the schedule that found it was not repeated.
