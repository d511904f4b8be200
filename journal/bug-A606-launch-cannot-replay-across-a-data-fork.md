# A606: `launch` could not replay across a data fork

**Found by** an independent model's tests. With every copy of one stage of a fork's origin damaged, the run stalled, and a worker called an intact token file missing. `train` replayed.

**Cause.** Launched workers read `resolved_config.toml`, which has the fork's paths. The original run's record has none.

**Fix.** For a run with other data, a launched worker tries the same tables as `train`: that of the command, and that of the earlier run's own `resolved_config.toml`. The launcher writes the first to `command_data.toml` if a fork has replaced it.
A table with thousands of paths would not fit into an argument.

**Cost.** One more small file in the output directory, which earlier releases ignore.

**Test.** `test_launch_replays_across_a_data_fork`, with the earlier data at its recorded path and at a new one.
