# Design review of 0.3.0

This is a model's review. The model had written none of the code. Earlier reviews are in [design-review.md](design-review.md).

A first pass read all of `base`, `config`, `data`, `store`, `fork`, `trainer`, `launcher`, `inference`, `worker`, `cli`, the top level of
`protocol`, and `protocol/{commit,storage,durability}`. A second read `protocol/{membership,replica,transfer,scheduling}`, `transport`, `audit`,
`stage`, and the C++ of `monitor`, only for wrong results, lost data and stalls. Neither read `kernels`, `model`, `optimizer`, `codec`, `simulation`,
the status page's scripts, or more than the headers of `planner`. Scripts covered all of `src/`: includes against the layers, declarations without
a caller, repeated runs of six lines, and words.

It found no defect that changes a digest or deletes a committed state. Most defects are in how a command selects its run.

## Defects that are fixed

"Test" means that a new test fails with the earlier binary.

| defect | effect | fix | confirmed by |
| --- | --- | --- | --- |
| After a fork that changed the data, `train` and `launch` replaced any other data with the fork's | A command with a third data set and no `--fork-at` resumed on the fork's data. So did the same `--fork-at` with a mistyped path | Only the data of a run of the history is replaced. Anything else is an error | Test |
| `--dry-run` of `train` and `launch` returned before the output directory was checked | It printed "The checks have passed" for a directory of another run | `CheckOutputDirectory`, which both commands share | Test |
| `train` accepted the directory of `launch`, and the reverse | The command found none of its own checkpoints, although `commits.jsonl` had the steps. With both stores in the directory, neither command could fork it | Refused. A directory that has both already can still be resumed | Test |
| The Python client ran with the working directory first in `sys.path` | `prepare` executed a `pyarrow.py`, `signal.py` or `tokenizers.py` of that directory | The entry is removed before any import | Reading; the test covers it with the next row |
| The client's replies shared standard output with whatever else printed | One line from a wrapper in `FARPIPE_PYTHON` was read as a reply's size | Replies use the socket on standard input, and standard output goes to standard error | Test |
| A line of `commits.jsonl` that was valid JSON with a damaged key or digest threw | Every start of `train` or `launch` failed, with a message that named no file | The line ends the intact prefix, and the commit log restores the rest | Test |
| `AddRecoveryAdvice` threw if a file that it reads was damaged | That error replaced the report of the divergence | It reports both | Test |
| An exception in `Worker::ExitProcess`, such as that one or a failed `exec`, unwound into `~NodeRunner` | The destructor joins a thread that never ends, so the worker hung instead of exiting | The process prints the error and exits with 1 | Reading; no test |
| The launcher read a fork from the directory of the first worker that reported it | A worker with a failed disk follows a fork in memory. The launcher then took the old history for a fork, or called `back()` on an empty one | It waits for a worker that has recorded the fork | Reading; a unit test covers the fix |
| `--revert` accepted any name | A mistyped name reverted nothing, and still made a new fork | Refused | Test |
| `run.json` was renamed without a sync of its directory | POSIX lets `commits.jsonl` outlast it in a power loss, and such a directory is refused | The directory is synced | Reading; no test |

The first version of `CheckOutputDirectory` told a `train` in the directory of a running `launch` to use `launch`. An existing test expects
"in use by another process", and failed. The check now tries the lock first; the test is unchanged.

The next fixes have tests that were not run against the earlier binary.

| defect | effect | fix | confirmed by |
| --- | --- | --- | --- |
| A fork that changed `optimizer.name` kept the learning rate | AdamW ran at about ten times its default | Refused, unless `--set` gives the rate or the file's rate was edited. A default cannot be derived for trained weights, whose RMS is not stored | A test |
| A worker's data was replaced by the fork's without the first fix's check | A worker that was restarted with new data resumed the fork | Refused if its paths differ from those of its last start, and hold the data of no run. Comparing only the content would keep a worker from restarting once the earlier files had changed | A test |
| `train` did not replay across a fork | With every checkpoint from the origin on lost, it stopped although an earlier snapshot existed | One pipeline for each run of the line, checked against the commit log | A test |
| `CheckFreeSpace` counted checkpoints that `parents/N/` links as free | The estimate was short by up to one set of checkpoints | They count as used, and the error names `parents/` | A test |
| `CheckpointManager` forgot a file after one I/O error | It was neither served nor deleted until a restart | A read is tried three times. The file is then verified or deleted after a delay that doubles, and is not advertised meanwhile, because it may be missing | A test |
| Pins that `PinReplicator` received did not update `pinned/N/` | Other machines kept an abandoned step after its pin's removal, and did not keep one whose pin arrived after the rollback | `AddPins` updates it, for every caller | A test of the removal |
| `farpipe pin` updated `pinned/N/` during a running worker's switch | It could remove a checkpoint that the switch had yet to link back | The update waits for a complete switch | Reading; no test |
| A query's handler had two minutes, and its client two hours | `stop` failed if saving took longer. `fork` skipped the check of a worker that was reading a large corpus | One constant for both | Reading; no test |
| `Transport` remembered for good which worker had an address | While that worker was connected from a new address, the next owner of the old one was never dialled | Forgotten when the session closes | A test |

## Defects that are open

| defect | effect | why it is open |
| --- | --- | --- |
| The check before a fork counts the checkpoints that the fork will link as free | The disk can fill until `parents/` is removed. A worker warns after the switch, and `train` at its next start | `parents/` can be removed only after the fork, so a refusal would leave no way to fork. A full disk loses no commit |
| A fork to AdamW keeps int8, which is not AdamW's default | Over 0.5% of loss ([int8-products.md](int8-products.md)) | A fork changes only what it names |
| `JobRunner` counts failures by stage, step and microbatch, over all epochs | Two unrelated transient errors of one microbatch stop the run. Found by reading | The same command resumes it |

## Structure

| finding | state |
| --- | --- |
| The HTTP server was written by hand | Already fixed: it is libevent's |
| TensorBoard events were encoded by hand in `trainer`, and parsed by hand in `store` | Fixed: both use protozero, which the build had already |
| The RPC in `python_client.cc` is written by hand | Open. It is about 40 lines of length-prefixed byte strings. A library would also have to be installed in the user's interpreter |
| Closing a directory to other users was written three times, and opening a file to read its start seven times in `store` | Fixed |
| Second-site rules | Already one file, `durability/second_site.cc` |
| Medians | `base/median.h` serves most. Open: the mean of the middle values in `run_report.cc` and `stage_profile.cc`, and sorted arrays in `stage_view.cc` and `scale_model.cc`. The last is part of the numerics |
| Step formulas: `launcher/step_limit.cc`, `planner/step_model.cc` and the solver's `ComputeStageSeconds` | Open. `planner` includes `launcher` for the first |
| Speed estimators: `SpeedEstimator` schedules, and `SpeedTracker` marks stragglers in the status | Open. Both compare each kind of job with a baseline |
| Assigners | The solver decides hosting and shares, and `assignment.cc` the moves. Open: `auditor_hosting.cc` is a fourth place that adds hosts |
| The stages' state sizes are listed in `startup_state.cc`, `retention_policy.cc` and `trainer.cc` | Open |
| `worker.cc` (about 550 lines) starts, joins, switches runs and exits. `node.cc` (420) dispatches, runs the round and opens the store | Open; both were being changed during the review |
| `context.h` holds constants, shared flags and two container helpers | Open. Nearly all of `protocol` includes it |
| No library includes a later one. Inside `protocol`, `commit` and `storage`, `commit` and `durability`, and `durability` and `scheduling` include each other | Open. `StageView` and `InvalidationLog` cause two of the cycles |
| `store` knows the formats of `commits.jsonl` and of event files, which `trainer` writes | Open |
| `AddRecoveryAdvice` recognized a divergence by the words "non-finite" in a message | Fixed. `FailureKind` travels in `Shutdown`, and a launched worker reports it by its exit status |
| `runtime.rebalance_delay_ms = 0` still also means that no worker hosts a further stage | Open; released configurations use it |
| Dead code: `Inbox::Clear` is the only function without a caller in `src/` or `tests/` | Open; the header is widely included |
| `duplicates` finds 23 pairs in the change, all alike in shape only | Nothing to merge |
| Names: three classes had a `Run`, and two comments said "owed" and "leftover" | Fixed. Open: "guest" in `site_stages.cc`, in tests and in the status page's CSS, "donor" in tests and `residual_codebooks.cc`, and one-word methods such as `Learn`, `Fetch` and `Merge` |
| Comments that tell history | None found. Those that name a release explain a stored format |
