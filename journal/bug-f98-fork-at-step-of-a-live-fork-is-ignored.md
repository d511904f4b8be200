# F98: A new --fork-at at the step of an earlier live fork is ignored

**Found by** an independent model's test.

**How it showed.** `farpipe fork` set the rate to 0.01 at step 20, and later to 0.03. After `stop`, `launch --fork-at 20 --set
optimizer.learning_rate=0.01` resumed at step 53 with 0.03, without a fork or a warning. If the second fork was a rollback to step 10,
`launch --fork-at 20` did not undo it either. No earlier `launch` had had `--fork-at`. At step 25, the same command forked.

**Cause.** `RunRequest::MatchesAny` takes any run of `ListRunsSinceLastStart` with that step and those values for the command's own fork,
also a live one that a later fork has replaced or abandoned. `SelectRun` then records the options as used, and resumes the newest run.

**Fix.** Such options are refused, unless their fork is in the current line and its values still apply. The error names `--revert`, with
which the command forks. Forking at once was rejected: options that were added to a service after a live fork would roll back at a restart.

**Test.** `test_new_fork_options_are_not_taken_for_an_earlier_live_fork`.
