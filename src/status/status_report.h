#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "archive/archive_status.h"
#include "config/config.h"
#include "protocol/status.h"
#include "status/fork_summary.h"

namespace farpipe {

// A run with the same secret, of which neither continues the other.
struct ConflictingRun {
  Digest run_id;
  std::string message;
  std::string advice;
  FARPIPE_FIELDS(run_id, message, advice)
};

// What a worker answers to a status query.
struct StatusReport {
  RunStatus run;
  int64_t tokens_per_step = 0;
  // What one direction of a boundary would carry in one microbatch without compression.
  int64_t uncompressed_message_bytes = 0;
  std::optional<double> step_seconds;  // The mean of the last few steps.
  std::optional<double> seconds_since_commit;
  bool is_overdue = false;  // The next commit is several times later than usual.
  std::optional<CommitRecord> last_validation;
  std::optional<double> learning_rate;
  std::optional<int64_t> token_count;
  std::optional<double> epoch_count;
  std::string version;
  std::string loss_creep;  // Creep::FormatMessage, or empty.
  // Per boundary; empty where it is not compressed, or `rank` and `bits` decide.
  std::vector<std::optional<double>> target_ratios;
  std::vector<ForkSummary> line;                          // Empty unless the run is a fork.
  std::map<WorkerName, ConflictingRun> conflicting_runs;  // By the workers recently met in them.
  std::string new_run_notice;  // One sentence if the run began at step 0 instead of resuming.
  ArchiveStatus archive;
  FARPIPE_FIELDS(run, conflicting_runs, new_run_notice, tokens_per_step, uncompressed_message_bytes,
                 step_seconds, seconds_since_commit, is_overdue, last_validation, learning_rate,
                 token_count, epoch_count, version, loss_creep, line, target_ratios, archive)

  // Sets the fields that follow from `config` and `run`.
  void FillFromConfig(const Config& config);
  std::optional<double> GetTokensPerSecond() const;
  // The compression ratio of the messages that `sender` sends forward or backward, over the
  // lifetimes of its reachable replicas. Empty until it has sent any.
  std::optional<double> ComputeCompressionRatio(Stage sender, bool is_forward) const;
  Step GetCommittedStep() const { return run.last_commit ? run.last_commit->step : Step(0); }
};

// Returns a StatusDocument.
nlohmann::ordered_json CreateStatusDocument(const StatusReport& report);

}  // namespace farpipe
