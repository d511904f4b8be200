# M204: Nothing deleted the checkpoints of abandoned runs

**Found by** a model's review of release 0.3.1. Every fork linked all checkpoints into `parents/N/`, so each one cost a whole set of retained
steps for good, and the disk check ignored them.

## When they expire

| option | result |
| --- | --- |
| At the fork | A mistaken rollback could not be undone. Not built |
| Once the mirrored step is after the current fork's origin | Forks that follow each other faster than snapshots never delete anything. Not built |
| Once any snapshot of the lineage is mirrored | An origin counts as a snapshot, so a second fork five steps after a rollback would delete the abandoned run. Not built |
| **Once the run that abandoned the step, or a later one, has computed a regular snapshot or the final step, and that or a later step is mirrored** | Chosen. It is a function of the history and one step number, so `train` and the workers share it (`store/abandoned_retention.h`) |

The first version used `RetentionLimits::mirrored_step` alone, which needs two sites, so a cluster in one site never deleted anything. A snapshot
that cannot be copied further now counts too, unless another site is reachable or in the roster.

A worker also needs that commit in its own log, and the pins of all its neighbours: one that was away may hold the only copy of a step
that was pinned meanwhile. The origins of abandoned forks are ordinary steps. Those of the current lineage never expire, and the estimate
counts each of them.

## The disk check

Only files that retention will replace count as available: not the abandoned ones, and not the pinned ones, which were a twin of this bug.
An exact peak would credit the abandoned files after the first snapshot. That was not built, because a mirror may lag without a bound.

## The pins of a migration

`parents/` has the last steps of every earlier run, which each worker held at another moment, so many are incomplete. As ordinary pins they
would raise `pin_lost`, cross the links, delay the end of the run, and take about 400 bytes each in every `Inventory`. They have one fixed tag
instead, and only prevent deletion, which is what release 0.3.1 did for them. Pinning such a step again mirrors it. A worker stores
eight received pins per disk job, and no longer reads all pins for each deletion.

**Tests.** `test_abandoned_retention.py`, `AbandonedRetentionTest`.
