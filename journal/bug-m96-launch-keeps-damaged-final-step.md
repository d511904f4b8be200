# M96: M15 remains in `launch`

**Found by** an independent model's test.

**How it showed.** Every copy of one stage's final checkpoint was damaged. `launch` printed "The run is already finished" and exited 0
without a replay, and `export` still failed.

**Cause.** `LaunchRun` returns if any worker has the `finished` marker, and starts none of the workers that would verify the files.

**Fix.** None.

**Test.** `test_launch_replays_a_damaged_final_step`.
