# A simulated campaign for the end of a run

**Problem.** Status 0 needs present evidence (M400 to M406), but only directed tests checked that. The random campaigns end their faults before the final commit, and check only the final step.

**Design.** `simulate --ends` trains with pins and forks that a site may miss. After the final commit it empties sites, damages and deletes checkpoints, leaves a step on one absent worker, pauses a worker that is about to exit, pins, and restarts finished workers.
At each exit with status 0, it reads and verifies the files on all disks, and requires each stage of every retained step in two sites. A worker that was running when a disk lost data is exempt for 20 s, because it may already be exiting.
That a fork deletes only what it has listed is an invariant of every campaign (`Cluster::CheckUnlistedFiles`).

**What it catches.** `plant_bugs.py --filter 'an end'` removes one rule at a time:

|removed rule|first version, 256 seeds|now|
|---|---|---|
|A check must be of the present members|seed 187|found|
|A check must have the latest pins|not found|found|
|A suspended worker drops its check|not found|found|
|Files count once they are verified|not run|found|
|An absent worker may hold a missing step|not found|found|
|The end waits for abandoned pins|not found|**not found** in 384 seeds|

The first version missed most of them because its copies finished within a worker's 5 s of lingering, and its faults rarely met that window. Slow disks, faults that wait for a lingering worker, and two sites in every seed fixed that.
Abandoned pins are still copied in time, so that rule is not in `plant_bugs.py`; `test_end_evidence.py` checks it. The first four were measured before the fault that leaves a step on one worker was added.

**Finds.** [S543](bug-S543-lost-origin-is-not-named.md), and in seeds 1,000 to 2,499 [M624](bug-M624-empty-leader-misses-an-absent-holder.md) and [A625](bug-A625-restarted-run-stays-in-mirroring.md). `make simulate` runs the first 1,000, of which 641 and 791 fail in the same two ways. It requires exactly those to fail (`--expected-failures`), so a change of the protocol's schedule needs those bugs fixed, or the list renewed. A disk delay of 400 ms made 8 of 300 seeds wait for ever; with its jitter it exceeded `runtime.disk_timeout_ms`, so the campaign had left a fault unrepaired.
