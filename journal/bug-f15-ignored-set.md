# F15: A --set of an earlier value is ignored

**Found by** an independent model's test.

**How it showed.** A command with `--set` of a value that a fork had replaced resumed the run with the later value.

**Cause.** The option was compared with the fork's superseded settings and with replaced runs, as the configuration file's values are.

**Fix.** Its value must be in the definition of the last started run, or of a live fork since. Otherwise the command forks, or is refused and names `--revert`.

**Test.** `test_an_override_with_the_files_superseded_value_is_not_ignored`, `test_revert_returns_to_an_earlier_fork_of_the_same_step`.
