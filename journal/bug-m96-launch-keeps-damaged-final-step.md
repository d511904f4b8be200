# M96: M15 remains in `launch`

**Found by** an independent model's test.

**How it showed.** Every copy of one stage's final checkpoint was damaged. `launch` printed "The run is already finished" and exited 0
without a replay, and `export` still failed.

**Cause.** `LaunchRun` returns if any worker has the `finished` marker, and starts none of the workers that would verify the files.

**Fix.** `launch` first reads the final checkpoints of a finished run. If a configured worker's copy is damaged, or a stage has no intact one,
it removes the markers and starts the workers, which fetch or replay the step. The cost is one read of those files.

**Test.** `test_launch_replays_a_damaged_final_step`, `test_launch_restores_the_final_step_once`.
