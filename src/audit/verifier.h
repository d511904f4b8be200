#pragma once

#include <filesystem>
#include <vector>

#include "audit/history_auditor.h"
#include "store/file_system.h"

namespace farpipe {

class ThreadPool;

struct VerificationReport {
  VerificationFindings findings;
  Digest run_id;
  int run_index = 0;  // In the history of forks. `coverage` counts only this run's events.
  size_t worker_count = 0;
  Step last_step;
  size_t committed_state_count = 0;
  size_t checkpoint_count = 0;
  size_t event_count = 0;
  // The longest wall time between two consecutive commits in one worker's event log.
  double max_commit_gap_seconds = 0;
  AuditCoverage coverage;
};

// Checks commit logs, checkpoints and event logs against each other. Each directory is a worker's
// state directory, or an output directory with state directories and commits.jsonl in it. Writes
// nothing, so the run may be in progress.
//
// If `has_all_workers`, or with an output directory, the last commit's states and the record of
// each reported step must be present.
// Throws Error if a directory holds no state, is unreadable, or has a newer format.
VerificationReport VerifyRun(FileSystem& file_system,
                             const std::vector<std::filesystem::path>& directories,
                             bool has_all_workers, ThreadPool& pool);

}  // namespace farpipe
