# F537: a refused worker's printed command forked another run

**Found by** an independent model's tests of 143c00ee, which caused it.

**How it showed.** A worker had the directory of an earlier run, and `--join` addresses of a new run with the same secret. The `fork` command in its refusal succeeded, and changed the new run's final step.

**Cause.** The fix of S405 added the peers' addresses to the command, which did not say which run it meant.

**Fix.** The command has `--run ID`. Without `--fork-at`, that option was a usage error. It now requires that the current run is the named one or descends from it, so the command can still be repeated.

| option | why not |
| --- | --- |
| Omit the `--join` addresses | A new run on the same machines also has the addresses of the stored roster |
| Name only the worker's own address again | That command fails whenever the worker has exited (S405) |

**Limit.** The command that replaces a worker's `--fork-at` names no run: it is printed before the directory is read, and the user has asked for a fork.

**Wrong guess.** The first version checked in `SelectForkCommit`, which a live fork without a step calls only with a run of its own choice. The check is in `ForkPlan`.

**Tests.** `test_advice_of_a_refused_start_does_not_fork_another_run` and `test_fork_without_a_step_accepts_only_a_run_of_the_current_lineage`.
