# Design review

One reader who had written none of the code read all of `src/` (35,000 lines) and skimmed the tests. Scripts listed
includes against the order of the layers, references to missing files, declarations without a caller, functions over 50
lines, tests without an assertion, type names that are defined twice, and repeated runs of six lines.

The scripts found little. No include breaks the layers, every test asserts (24 only through a shared check), three
functions had over 50 lines, and 23 of the 24 repeated runs were alike in shape only. Everything under "Defects" came
from reading.

## Defects

| defect | effect | fix |
| --- | --- | --- |
| `Findings`, `Verdict` and `Parameter` were each defined twice in namespace `farpipe`, in libraries that are linked together | Undefined behaviour. The release build had no colliding symbol, because everything involved was inlined. Without inlining, the linker keeps one destructor or template instance for both types | Renamed. `tests/test_type_names.py` failed on exactly these three and now guards the headers |
| `worker --state-dir` accepted the output directory of `train` or `launch` | The worker took the other run's `run.json` for a damaged file of its own, and replaced that run's reports. Reproduced; checkpoints were untouched | Refused before anything is written |
| Site names were validated by `worker --site` only | `plan` accepted `"us east"`, and `launch` wrote its directory before every worker failed | Validated with the configuration |
| The last `else` of the message dispatch handled `StatusRequest` | A new message type would have compiled and been taken for a status request | `std::visit` with one handler per type |

## Structure

- `node.cc` (399 lines) dispatched messages, ended the node, executed orders, moved between stages and reported. It keeps the
  dispatch and the order of a round; the rest is `Termination`, `OrderExecutor` and `LeaderReporter`. The frame-level traces of
  12 simulator seeds were byte-identical before and after, and so were the event totals of 200 seeds.
- `src/protocol` had about 70 files in one directory. It now has `network`, `storage`, `replica` and `leader`. The split fell
  out of the existing includes: `replica` and `leader` include nothing of each other, and `network` none of the other three.
- Written once now: parsing TOML and its arrays of tables (was 2 copies), optional JSON numbers (3), the wall clock (3), and the names of the
  files in an output directory (literals in 7 files).
- Removed: `FormatEndpoint`, `LocalNetwork::topology`, and `GetStoredSizeBytes`, whose only caller was an assertion that compared a
  size formula with itself.

## Left as it is

| finding | why |
| --- | --- |
| After any audit verdict, `verify` reports every divergence of the run as a note, not only those of the voided steps | Narrowed since; see the second review. A narrower rule needs the range of steps that each verdict voided, which events do not record. Commit records and their states are still checked in full. The manual now says so |
| `[checkpoint]` is outside the run's identity, yet a snapshot counts as mirrored only at steps that every stage keeps. With unequal `snapshot_every`, snapshots outlive the estimate of disk space | Comparing it in the handshake would forbid changing it one worker at a time. The manual asks for equal values |
| The estimate of disk space omits the copies that a worker stores for other stages | They depend on the cluster, which a worker does not know at start. A full disk is bypassed |
| `Ledger::IsValid` accepts a checkpoint that is older than the 2,048 records in memory without comparing its digest | Its own checksum is verified, and a replay from a wrong state is detected when it reaches those records. The default retention spans 400 steps |
| The compression ratio is computed in three places (`train`, `launch`, `status`) | Each has other inputs: message sizes, reports since the launch, and the counters of live workers. They share one multiplication |
| The planner restates the scheduler's reduction tree, task ranks and choice of mirror | The tree and the mirror have since been shared. The task ranks remain, and `planner_test` compares the model with the protocol |
| `commits.jsonl` has three readers, and retention has two rules (`IsRetainedStep`, `Archive::IsExpired`) | The readers repair, follow and audit, and differ at the first bad line. A worker's rule must also wait for other stages |
| Worker states and run phases are strings that three commands compare with literals | They are the wire and JSON format; an enum would change the former |
| `Frame` and `Duration` are in `protocol/host.h`, so `transport` includes a header of a library that it does not link | The order of the layers allows it, and the types are the contract between the two |
| `ListSettings` has 52 lines | It is one table |

# Second review: the changes after 183815f

Another reader who had written none of the code read the changes to `src/` (streamed states, delta coding, the control tree,
lane moves, the link arbiter, the job scheduler, the planner) and every change to a test. The attention kernels were not read; their
digests are tested. The scripts again found little: no repeated run that is alike in more than shape, no declaration without a
caller, and two new functions over 50 lines.

## Defects

| defect | effect | fix |
| --- | --- | --- |
| When states became streams, their chunks reached the sink before the receiver's check of the epoch | A copy that was ordered before a verdict and began after it was saved under the new epoch. It was then a valid receipt for a voided state, which a leader could copy and commit. Found by reading; no seed had shown it | The check comes first. `StateEpochTest` fails without it |
| A demand for link credit expired after 500 ms, and a replica of a stage of 250 repeats it every 500 ms | Waiting transfers could lose their turn | It expires after 1 s |
| `NodeRunner` started its endless compute job before constructing the node | An exception there would have hung the worker instead of being reported | The order is reversed |
| The simulator tolerated some of the audit's violations, and saw only the first 50 messages | Further ones were ignored | More than 50 is a failure |

Also: `ObjectReceiver::OnChunk` and `StatusService::GetStatus` are split, the affinity mask is read in one function, and to
"deal" microbatches is now to assign them.

## Changed tests

| change | verdict |
| --- | --- |
| `AHundredWorkersStartAndRecoverInTime` gave way to 54 workers in two stages with separate faults, whose steps were then lengthened | Weaker. Both are restored with their workloads, and pass |
| `AJoinerAfterARestartFetchesOneState` compared the requested steps instead of the bytes sent | Weaker: a state could be sent twice. The old count (1.29 states against a limit of 1.2) covered every state that the donor sent to that site. It now counts the bytes of the joiner's own stage, with the old limit |
| The summary's compression ratio may be half of the target with two replicas | Weaker for two replicas, because hedging under load repeats messages. The old bound is kept in a new case with one replica. Accepted, since the old test depended on speed |
| The simulator accepts a divergence that names the faulty worker, or follows its results in the same epoch | Stricter than before, when every divergence after a verdict was a note. Commits are still compared with the trainer's |
| `BothSidesOfAPartitionGoOnAndMerge` has 40 steps instead of 24 | As strict: the faults and limits are the same, and the run had ended before the last check |
| End-to-end tests hold the run with a pause, make it endless, turn off rebalancing during a stall, or wait for what they used to assert at once | As strict, without the races. The killed `train` is no longer resumed up to its final step; it is compared over at least 100 steps |
| Random damage spares the partial checkpoints of a running worker | As strict: no such file used to outlast a disk job |
| Store tests and the store's fuzzer call `VerifyCheckpoints` after `Open` | As strict, and extended to partial copies. A worker verifies through `CheckpointLoader`, which the simulator covers |
| Random scenarios draw threads, thresholds, block sizes, wide stages and damaged states | Stricter, though a seed now names another scenario |
| `ANewSiteFetchesTheStateAcrossTheLinkOnce` counts at the source | As strict; it had missed relayed chunks |

## Left as it is

| finding | why |
| --- | --- |
| `overlay.cc` (416 lines) routes packets, floods records and publishes deltas | Publications could be a class of their own. They share the sessions and route versions, so it is more than a move |
| The planner also restates the choice of an auditor and of the site that gathers the sums | Since shared: `FindNextAuditor` and `BuildReductionTree` |
| Under `launch`, a worker's event loop waits until its previous report has been read | It keeps a run from outpacing its fault schedule. So a stopped launcher stops its run |
| A thread that waits in `ParallelFor` runs tasks of other jobs, also while it holds the lock of a `ModelCache` | Safe while no task of a parallel loop calls `GetModel`, and none does. Nothing enforces that |
| A link's arbiter keeps an entry for every site name in a demand, and zstd contexts are created in two files | Peers are authenticated, and each context is two lines |
| After a verdict, `verify` can report a violation for a sound worker's uncommitted state | It names the excluded worker as the cause. Only the single-process trainer can tell that no commit used it |

The review also found that a pause took effect only when the speed limiter's thread woke, possibly after the fault was logged. Stopping the process in the
caller alone would lose the SIGCONT of a pause that ends before the thread wakes, so the caller now sends both signals.
