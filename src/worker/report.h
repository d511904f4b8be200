#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/fields.h"
#include "protocol/status.h"
#include "stage/state_info.h"

namespace farpipe {

// The exit status of `farpipe worker` for NodeOutcome::Kind::kStopped. kFinished exits with 0; an
// Error or kFailed exits with 1, which a restart would only repeat.
inline constexpr int kWorkerStoppedExitStatus = 3;
// Replaces 1 for FailureKind::kDivergence, only with --report-fd.
inline constexpr int kWorkerDivergedExitStatus = 4;
// Replaces 0 for NodeOutcome::is_unmirrored.
inline constexpr int kWorkerUnmirroredExitStatus = 5;
// If this is set, a worker waits even for a suspended launcher, which has faults to apply.
inline constexpr const char* kFaultScheduleVariable = "FARPIPE_HAS_FAULT_SCHEDULE";

struct JobTotals {
  uint64_t count = 0;
  double cpu_seconds = 0;  // Summed over the threads that worked on the jobs.
  FARPIPE_FIELDS(count, cpu_seconds)
};

// What `farpipe worker --report-fd N` writes to descriptor N, as consecutive EncodeReport results:
// one report whenever the node learns of new steps, and one before the worker exits. Counters are
// totals since the process started.
struct WorkerReport {
  std::vector<CommitRecord> commits;      // Node::GetCommitsAfter the last reported step.
  std::vector<CommitRecord> uncommitted;  // The same for Node::GetUncommittedAfter.
  TrafficCounters sent_bytes;
  std::map<Stage, StageCounters> stage_counters;
  std::map<Stage, std::map<std::string, JobTotals>> jobs;  // By JobLabel::stage and name.
  double max_orthogonality_error = 0;  // Over the states that this worker has saved.
  std::vector<StateInfo> states;       // The newest in memory, of each hosted stage.
  double event_loop_cpu_seconds = 0;   // The protocol, TLS and TCP.
  uint64_t max_resident_bytes = 0;
  int run_index = 0;  // In the RunHistory. A worker restarts in a fork, with the same descriptor.
  FARPIPE_FIELDS(run_index, commits, uncommitted, sent_bytes, stage_counters, jobs,
                 max_orthogonality_error, states, event_loop_cpu_seconds, max_resident_bytes)
};

// The size of the report's encoding in 8 bytes, and then that encoding.
Bytes EncodeReport(const WorkerReport& report);
// Advances `input` past its first report. Returns nothing if that is incomplete.
std::optional<WorkerReport> ConsumeReport(ByteSpan& input);

}  // namespace farpipe
