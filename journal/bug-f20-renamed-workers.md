# F20: Renamed workers recompute the run

**Found by** an independent model's test.

**How it showed.** `launch` with other worker names printed "after step 120", and computed from step 1.

**Cause.** Each worker reads only the directory of its name, and only a new fork checked that those hold the commit.

**Fix.** If a worker has no directory yet, `launch` checks that the others hold every stage of the last commit. Otherwise it exits 1, and says to rename the directories.

**Test.** `test_launch_refuses_to_recompute_a_run_on_renamed_workers`.
