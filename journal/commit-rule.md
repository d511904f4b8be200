# The commit rule denies by default

## The problem

In 0.1.0 a step's audit passed unless a current report contradicted it, and the rule was spread over eight files of the scheduler.
Reading it gave three ways to commit wrong work or to exclude a healthy worker:

1. A faulty worker dies between its sum and its audit. Its report expires, and the state with its gradients commits.
2. A run stops for a disagreement. After the restart, the healthy replica's checkpoint, which holds the faulty gradients, commits.
3. The guard against excluding a replica whose total differed applied only before the first repetition.

Writing the evidence down showed two more:

4. Nothing demanded a second author of a state. A wrong update, copied to another stage's disk, could commit alone.
5. A replica with a wrong state could serve its feedback to all replicas of the previous stage, and die before its leader saw that state.

## Options for auditing a worker that is gone

| option | why not, or cost |
| --- | --- |
| Release a sum only after its sample is confirmed | Right by construction, but it moves the audit from the pipeline's bubble to the critical path. Not built |
| Void all uncommitted work whenever a contributor is lost | Every crash would cost two steps in all stages, and a new leader does not know the contributors. Not built |
| List each contributor's name and result in every sum | About 50 bytes per contributor in every replica's report: 780 kB per step at a leader of 125 replicas, by arithmetic |
| **The samples' microbatches, and the sum of their results' digests** | Chosen: 1 to 3 bytes per contributor. Any two workers can confirm a sample, and the digests show that the sum holds that result |

The first draft accepted any result from a worker that had not offered the sample. A faulty worker that restarts would then have audited
itself, so results are counted by name.

The provenance is appended to the encoded sum, which costs one copy of the sum per encoding. A separate object would have needed its own
protection against a source that restarts between the two.

## Uncommitted checkpoints are computed again

Keeping audit evidence in checkpoints would have changed their format, and needed a second write after the audit. Instead replicas load only
committed states. A restart of a whole stage recomputes up to two steps, and the checkpoints still count as copies when the digests are equal.
This removed the catch-up planner's search for a state after a gap.

A run that stops for a disagreement also voids the work. Otherwise the old checkpoint contradicted the recomputed state after every restart.

## Exclusion

An author of a minority state is excluded only if its parent, the digests of all its gradients, its feedback and its gradient norm equal
the majority's. Hashing the total's bytes was rejected, because a tree's root and its children hold different encodings of one total. The
price: a worker that computes only the norm wrongly stops the run instead of being excluded.

## What the stricter campaign found

The campaign now kills the faulty worker, restarts its stage, and runs stages of two replicas. 2 of its first 501 seeds failed:

- A faulty worker outlived its peer's exit by half a second, was then the only replica, and committed. A failing worker now proposes nothing.
- The last invalidation was not saved while a job of the old epoch was still running.

The check of two copies used to be off for 10 s after any fault anywhere. It is now off only for the machine that had the fault, or after a
fault of the network. 1,500 seeds passed it.

Validation microbatches remain unaudited: a wrong one changes a commit's validation loss and digest, but no state.
