# F112: The advice of a waiting fork drops the configuration file's settings

**Found by** an independent model's test.

**How it showed.** `training.steps` was raised in the configuration file, and a worker was started with `--fork-at 5`. It waited for a retired worker, and advised passing "the same --fork-at and --set options" to `farpipe fork`. That command exited 0 with a fork that had the old `training.steps`. The worker then exited 1, because its options now counted as used. With `--set data.train` alone, the advised command is refused.

**Cause.** The message in `CreateStartupFork`, and steering.md, omit the `CONFIG` argument of `farpipe fork`.

**Fix.** The message and steering.md name the configuration file.

**Test.** `test_advice_of_a_waiting_fork_keeps_the_settings_of_the_file`.
