# Only `farpipe fork` forks

**Problem.** Up to release 0.3.1, a start decided from `--fork-at`, `--set`, `--revert`, its file and a record of earlier commands whether to fork.
That guess caused 28 of 81 fork bugs. F121 and F126 needed opposite answers to commands that could not be told apart, so no rule could be right.

**Decision.** A start resumes the current run. `CheckCommand`, which has no I/O, only judges its arguments: each value must be that of some run.
`run_selection.cc` went from 618 lines to about 130, and `fork_arguments`, `int8_upgrade` and two fields of the run's record are gone.

| question | options | choice and reason |
| --- | --- | --- |
| Which values does a start accept? | Those of one run together; each value from any run | Each by itself. An operator who writes one of several changes into the file has a mix that no run has. The values select nothing, so a mix is harmless |
| What does the configuration file of `fork` name? | Every value; all but replaced ones | All but those that only other runs than the base and the current one have. A file outlives the forks that replace its values, and would undo them |
| How is a retry recognized? | A request ID in the record; the content | The content, because a script that retries cannot repeat an ID. With `--fork-at`, the run ID is in the history. Without it, the current run has the settings |
| Exit status of a repeated `--fork-at` | Always 0; always 1 | 0 until the fork has a commit, because the result is then the requested one. After that 1: the user may want the rollback, and status 0 would ignore it |
| Two forks at the last commit, with no step between them | The second abandons the first, and must name its changes; it builds on the first | It builds on the first. Otherwise the result on a running cluster would depend on whether a step had committed in between |
| A running `train` | A request through a file or a socket; a refusal | A refusal. `train` has no server, and stopping it loses nothing |
| A stopped worker's state directory | Fork it, and let the peers follow; a refusal | A refusal, because the others may have later commits or forks (F109) |
| How many paused workers, or restarted ones that have not reached every stage? | One per stage; a majority; all | A majority, counting only those with checkpoints, because two majorities share a worker. Without `--fork-at` all, because a minority can commit alone |
| The commit point in a directory | A manifest; the first record | The first record in any state directory. A start takes the longest history, and writes the other records before it computes |
| Where does `--output` put the checkpoints? | A third kind of directory; that of `train` | That of `train`, which every reader knows. The first `launch` renames it to that of its first worker, and the others fetch from it as wiped workers do |

A first version checked the abandoned settings before it looked for a repetition. A retried fork to AdamW would then have been asked for the
precision that it had itself selected, so the repetition is checked first.

It also let a fork slip between a start's selection of its run and its lock, while the start read its data. The start then trained the parent,
whose retention knows nothing of the fork's origin. `CheckRunIsCurrent` now reads the history again under the lock.

An independent model's tests found three more faults. A relative `--output` counted as inside the source. A second fork before the first one's
commit recomputed the sources' positions without knowing that one had grown, and read it again from token 0; it now takes the first fork's
positions. And no `--set data.train` could name the files from before such a growth, so `--parent-data` names them by the run's record.

The same tests copied an old backup over a finished run. That shortened its log, so `fork` took step 21 for the last commit, and retention deleted
the final step 200 as abandoned. Refusing whenever a later checkpoint exists would refuse most forks after a crash, which leaves a few. So a fork
without `--fork-at` is refused if one is more than four commit intervals ahead, or is a complete final step.

A fork that named only `data.train` also took files that had been added to `data.validation`. Keeping the recorded files would need running
workers to learn a list before the fork exists, so the fork was first refused until it named both. It now keeps them: see T210 in
`bug-T206-recorded-token-files.md`.

Runs of earlier releases have no list of their token files. The search for them first covered only directories and the fork's own patterns, so
a fork by address, or one that appended a pattern, read the old files again. It now tries the base run's patterns and each prefix of the fork's.

Two limits remain. A worker whose disk was restored from before a fork counts in the majority, so a second fork without the other holders of the
first gives conflicting histories, which both sides report. And a start compares its data as a whole, so it refuses one fork's `data.train`
with another's `data.validation`.

A start first identified its data by the directory's largest list of files. A copy from before a growth has the later run's list but not that run,
and so refused its own data. `IdentifyData` now also searches for the data of each run of the history.

## Details that the manual omits

- `fork` waits up to 20 s for the workers to rejoin. In a partition, it takes an address on each side. A worker that cannot run the fork says why, and waits for a later one.
- A step number names the commit that the current run retains, or else the only pinned one. For `pin`, it names an abandoned step only if there is exactly one,
  and the current run has not reached that step or, with `--remove`, has no pin of it.
- `pin` warns if a holder has not answered within 10 s. It fails if no worker answers, or if all do and some stage of the step is gone. On stopped workers'
  directories, one of which must store the step, it writes the pin to each, and the workers tell the others at their next start.
- A fork to `bf16` selects the exact backward pass, and one to AdamW selects `bf16`, unless it gives those settings.
- A fork that moves layers holds at most three states in memory. If its origin and all later checkpoints of a stage are lost, the source must be forked again.
- `stop` names the workers that may still be running. It fails if those that it reaches have not joined a run, or switch to a fork first. During a start it waits for
  the workers to read their logs, and names no step if that takes too long. `fork` fails while a stop is in progress.
