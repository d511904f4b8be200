# F1: A leftover --fork-at forks again

**Found by** an independent model's test.

**How it showed.** With `--fork-at 30` left in a command, a live fork at step 185 from an edited `run.toml` rolled the cluster back to step 30.

**Cause.** A start forked whenever no run matched both the step and the settings of the edited file.

**Fix.** A fork stores the `--fork-at`, `--set` and `--revert` options that made it, and `fork_arguments.json` those that a directory has followed. They resume or are refused, and never fork again. In a directory without that record, options count as used if a fork has their step and values. The cost: to fork again at one step, the change must be given with `--set`.

A random schedule with edited files then showed that a new worker with such a command never joined: no single run had both the step and the file's settings. It now matches a peer's history as a restarted worker matches its own.

**Test.** `test_leftover_fork_options_do_not_fork_again`, `test_train_refuses_used_fork_options_after_an_edit`.
