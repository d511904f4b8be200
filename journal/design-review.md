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
| After any audit verdict, `verify` reports every divergence of the run as a note, not only those of the voided steps | A narrower rule needs the range of steps that each verdict voided, which events do not record. Commit records and their states are still checked in full. The manual now says so |
| `[checkpoint]` is outside the run's identity, yet a snapshot counts as mirrored only at steps that every stage keeps. With unequal `snapshot_every`, snapshots outlive the estimate of disk space | Comparing it in the handshake would forbid changing it one worker at a time. The manual asks for equal values |
| The estimate of disk space omits the copies that a worker stores for other stages | They depend on the cluster, which a worker does not know at start. A full disk is bypassed |
| `Ledger::IsValid` accepts a checkpoint that is older than the 2,048 records in memory without comparing its digest | Its own checksum is verified, and a replay from a wrong state is detected when it reaches those records. The default retention spans 400 steps |
| The compression ratio is computed in three places (`train`, `launch`, `status`) | Each has other inputs: message sizes, reports since the launch, and the counters of live workers. They share one multiplication |
| The planner restates the scheduler's reduction tree, task ranks and choice of mirror | It shares the dealing of microbatches. The rest needs a live `StageView`, so the two can drift apart |
| `commits.jsonl` has three readers, and retention has two rules (`IsRetainedStep`, `Archive::IsExpired`) | The readers repair, follow and audit, and differ at the first bad line. A worker's rule must also wait for other stages |
| Worker states and run phases are strings that three commands compare with literals | They are the wire and JSON format; an enum would change the former |
| `Frame` and `Duration` are in `protocol/host.h`, so `transport` includes a header of a library that it does not link | The order of the layers allows it, and the types are the contract between the two |
| `ListSettings` has 52 lines | It is one table |
