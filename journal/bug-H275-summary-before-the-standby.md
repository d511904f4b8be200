# H275: a guest's first summary lacked the standby's state

After the loss of the central site, the simulated 1.3B job went back to step 0 with 2 of 60 seeds, although every standby had step 3 of 4.

A trace of every leader's round showed the order, within 2 ms:

1. A guest without a state learned of its stage before the standby did, led it, had the reports of all replicas that it knew, and published a summary without any step.
2. Another stage's leader already knew better, and began the short replay from step 3.
3. A leader joins another's replay without waiting, and at its own common step. For those that still had the empty summary, that was 0. Their replicas loaded it, and dropped step 3.

The earlier guess, that `RunTracker` does not wait before a short replay, was only the second part.

| option | outcome |
| --- | --- |
| Wait before joining a long replay | Not built. A new leader would meanwhile order the agreed state, which discards the replay's progress |
| Send the replay's step with the summary, and join at that step | Not built. It changes a message that every stage sends |
| **A new leader of a stage that is taken over, and whose replicas have no state, waits until the standby is promoted** | Kept. It is the existing wait for reports, with its timeout of 1 s or more |

Both seeds now repeat only step 4 (`LatePromotionTest`). A promotion that takes longer than the timeout can still cause the long replay, which costs only time.
