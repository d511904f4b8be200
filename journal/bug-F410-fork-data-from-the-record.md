# F410: a fork by address dropped `data.train_weights`

This file has the design for F410 to F413.

**Found by** an independent model's tests of 074dfce0. `fork ADDRESS --set data.train=...` demanded `data.validation` too, and then trained on one unweighted source: a source of weight 0.1 got 89% of the sequences.

**Cause.** The record of the original run has digests and weights, but no paths. The client rebuilt the base run's `[data]` table from its own directory, its CONFIG, or nothing, and took an empty table for the base's.

**Fix.** Each of the three settings is either named or kept, and a kept one comes from the record (`fork/fork_data.cc`).

- The table comes from the run's record, or from the workers (`ForkDataQuery`). A table that opens the run's data is preferred. One whose weights contradict the recorded mixture is never used.
- Whatever the table's origin, `OpenForkFiles` compares the kept settings with the recorded digests and weights, and refuses a difference.
- If the client cannot open the data, the workers of stage 0 do it with the same function.
- `fork` prints each source with its weight and file count, before and after.

| option | verdict |
| --- | --- |
| Put the paths into the original run's record | Stored runs would still lack them, and each machine may have its own |
| Only workers match the patterns | A file that the user has added on one machine only would be left out silently. A fork to data that the workers' commands have under other paths would fail |
| Only the client does | A machine without the files could not repeat a fork, which 074dfce0 allowed |
| **The client, and the workers if it fails or would drop a file** | Chosen. All that can open the data must agree |

**Twins.** With new weights, a missing file of a kept source was dropped silently. A rollback that named one data setting reverted the others without asking (F502).

**Cost.** If the client lacks the files, or the fork drops one, the workers of stage 0 read the new files once more.

**Wrong guesses.** An independent model's test of the first version found two regressions. It let a CONFIG inherit the weights and validation data that it omits, which a start reads as empty (F500).
It also combined an edited value of CONFIG with the current values of its replaced ones (F501). Both gave a run that no start with that CONFIG accepts. The first is undone, and the second is refused.

**Limit.** A fork records one table. If the workers have the kept files under different paths, their check refuses the fork until their commands name its data.

**Tests.** `test_fork_data.py`. `test_random_data_forks_give_one_run_on_every_path` makes each of six random changes on a directory and on a running or paused cluster, with and without CONFIG, and with and without the files. It compares the run IDs,
the printed data with its own model, and the final commits with those of `train`. All of that file's tests fail without the fix.
