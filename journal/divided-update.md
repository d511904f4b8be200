# Dividing the update

## Problem

Every replica repeated the whole update on the critical path, and the slowest set the pace: 25 s of a 112 s step of the 1.3B job, on 4 or 8 Zen 3 cores.
Newton-Schulz was 84% of it. With its int8 version it is still about 70% on Zen 5, and an update takes 3.5 s on 8 Zen 4 cores and 6 s on 4.
The work of a stage with threads 8, 8 and 4 could take 0.4 times the fast replicas' time, and the rest of the update is then the limit.

## Design

What is shipped is the orthogonalized matrix, its direction: 2 bytes per value, because version 2 ends in bf16, or 308 MB per stage. Weights or moments would be
4 to 8 bytes, and int8 would change the run's bits. Everything else, including the momentum, stays on every replica.

- **The commit rule is unchanged.** It counts the authors of a state, and a replica that has used a peer's direction is no author until it has recomputed it.
  The two fastest machines do that in idle time, and the others only if the next state exists before the agreement. So each author has computed every matrix, and
  receipts need not name who computed which. The first plan was evidence per matrix, which would have changed the quorum, the majority, the suspects and the unaudited steps.
- **A mismatch is an ordinary dispute.** The replica computes the whole update, and reports that state as its own result. While there is a dispute or a suspect, and
  for 4 steps after repeated work, nothing is divided. An author of a wrong state is excluded as before.
- **Nobody waits.** After its own matrices a replica applies what has arrived, and then computes the last missing matrix of the peer that has most left. There is no timeout.
- **A direction names its input's digest,** and has no value of 4 or more. Otherwise it is ignored. A faulty peer thus cannot make a healthy replica's update non-finite, which would exclude that replica.
- **The leader decides by measured cost:** the replicas' whole updates, their tasks, and the time of the last exchange of sums. Only the split of an update into
  65% directions, 15% application and 20% preparation is a constant. Real jobs of one layer of width 2048 gave about 73, 17 and 10%.
- A replica that is short of memory does not take part, because the float total stays until the agreement.

## Options

Seconds per step of `fenmark-1300m` in `simulate_job`, steps 4 to 11, seeds 1 to 3, with task times like those of Zen 4 and a site network of 10 Gbit/s.
[The patch](patches/divided-update-designs.patch) has the switches. The seeds scatter by more than most designs differ.

| design | seconds |
| --- | --- |
| Whole updates | 43.5, 43.3, 51.4 |
| **Divided; the two fastest audit in idle time** | 40.9, 41.5, 38.7 |
| The two fastest compute everything, and only the others borrow. No audit is needed | 42.6, 42.2, 42.8 |
| Divided; every replica audits before its next tasks | 42.8, 42.9, 42.4 |
| Divided; every replica audits in idle time | 41.0, 41.2, 41.9 |
| Divided, with audits that take no time: the limit of any rule with evidence per matrix | 42.5, 40.4, 43.1 |
| At 600 Mbit/s inside a site: whole updates | 47.8, 48.1, 50.7 |
| The same with the leader's decision, which left two seeds unchanged | 46.0, 48.1, 50.7 |

Free audits came out slower than real ones, so differences of 2 s are noise. The chosen design is ahead of whole updates in every seed, by 4 to 25%.
Unlike borrowing by slow replicas alone, it helps a stage of two equal replicas, and a new commit rule showed no further gain.

With Zen 5's task times, and the threshold below turned off, dividing gave 18.5, 19.6 and 17.8 s against 19.9, 19.4 and 19.1.

Three real one-thread workers with one layer of width 1536 and Newton-Schulz version 1 had their state 1.4 to 2.1 s after the total, against 3.0 to 3.9 s for the
first, whole update. At width 2048 with version 2, on cores shared with other work, it was 4.0 to 6.1 s against 7.2 to 10.5. The first run's digests equalled those of `train`.
A single stage has no idle time, so this shows the update's latency, and no gain of the step. Nothing was divided on separate machines yet.

## Many cores

The same job with 32 or 64 threads per fast machine, and the task times of release 0.3.1 on Zen 5. "Before" is one run of `plan` before the changes of 0.4.0's
scheduling, so the difference includes those. Lowering only the CPU time per MB there, from 2.5 to 0.6 ms, gave 6.89 and 4.62 s.

| threads | before, s | with [network threads](network-threads.md) and divided updates, s | lower bound, s |
| --- | --- | --- | --- |
| 32 | 9.16 | 6.52, 6.65, 6.53 | 4.6 |
| 64 | 6.29 | 4.69, 4.62, 4.67 | 3.8 |

The bounds come from an earlier study, whose steps before were 9.4 and 7.4 s, so its tasks were somewhat slower than these.

## What failed

- **A gain of 250 ms as the threshold.** `AStragglerIsAbsorbedWithinTwoSteps` failed with a step of 8.1 s instead of 4.2. The straggler made dividing worthwhile, and the audit
  delays the commit by up to a step. That is not worth a fraction of a second, so the threshold is 1 s, with which the test passes.
- **A constant rate for the transfers.** Separate machines had only 50 to 100 MB/s inside a site. At 600 Mbit/s one simulated seed took 51.7 s divided against 47.8 s whole.
  The rate now comes from the last exchange of sums, and directions are requested only after the total, whose transfer they could delay.
- **The other replicas' audit before their next tasks.** With one stage, all three replicas audited. Theirs now has the lowest priority.

## Faults

`simulate --divided-updates` divides every update. Its faulty machines have four more defects: wrong directions for peers, in audits, in both and in whole updates,
and a wrong application. A replica that claims authorship without its audit, planted by hand, failed 2 of 96 seeds with a healthy worker's exclusion, when those defects were still
only wrong rounding. `plant_bugs.py` has that bug and an audit that accepts any direction.

## Next

The exchange of sums takes 5 to 9 s on those machines, more than the update. Of the update, the state's two serial hashes and the passes over the floats remain.
