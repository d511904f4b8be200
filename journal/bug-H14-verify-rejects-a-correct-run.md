# H14: `verify` rejects a correct run with a sum that no commit used

**Found by** independent models' tests. It is fixed where the faulty worker was excluded. The rest cannot be decided from logs.

**Cause.** An update named only the microbatches of its sums. If a faulty worker and its successor had each added all of them, either sum could have been applied.

**Fix.** The `update` event logs the sum of its gradients' digests, and [H271's rule](bug-H271-abandoned-replay.md) compares the committed state's with the `add` events of the workers that were never excluded.

## What remains cannot be decided

Take two runs. In each, worker x adds a whole sum and dies, worker y adds the same microbatches with another result, y's sum is committed, and nobody is excluded.

| run | x | y | the commit |
| --- | --- | --- | --- |
| 1 | Faulty | Sound | Right |
| 2 | Sound | Wrong once, in a microbatch that no audit sampled | Wrong |

Their logs differ only in the values of digests, which say nothing without a third computation. So whatever passes run 1 passes run 2, which is rejected today. A false violation is the lesser fault,
and its message now says that the logs cannot tell, and what can. `test_verify_accepts_a_complete_sum_that_no_commit_used` stays an expected failure.

| third computation | why not |
| --- | --- |
| The leader audits every microbatch that is summed again | It repeats a lost replica's work twice after every loss, because it does not know the lost digests |
| `verify` recomputes the step | It needs the token files, the whole model's memory, and a replay from the last snapshot, which takes days for a large model. `farpipe train` is that check |

## The attempt that was undone

It is in [a patch](patches/verify-unused-sums.patch). An independent tester made it pass two corrupt runs that had been rejected before.

- A faulty replica commits alone while two sound ones are paused. They return, compute that step differently, and it is excluded. The rule excused the steps around any uncommitted
  state of an excluded worker, and never asked who had authored the committed state.
- A faulty worker's own sum was committed, and its peers' sums were not. The rule named theirs as the applied one, because it never asked which update was committed.
