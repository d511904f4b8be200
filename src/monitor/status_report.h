#pragma once

#include <optional>
#include <string>

#include "protocol/status.h"

namespace farpipe {

// What a worker answers to a status query.
struct StatusReport {
  RunStatus run;
  int64_t tokens_per_step = 0;
  // What one direction of a boundary would carry in one microbatch without compression.
  int64_t uncompressed_message_bytes = 0;
  std::optional<double> step_seconds;  // The mean of the last few steps.
  std::optional<double> seconds_since_commit;
  FARPIPE_FIELDS(run, tokens_per_step, uncompressed_message_bytes, step_seconds,
                 seconds_since_commit)

  std::optional<double> GetTokensPerSecond() const;
  // The compression ratio of the messages that `sender` sends forward or backward, over the
  // lifetimes of its reachable replicas. Empty until it has sent any.
  std::optional<double> ComputeCompressionRatio(Stage sender, bool is_forward) const;
  Step GetCommittedStep() const { return run.last_commit ? run.last_commit->step : Step(0); }
};

// The output of `farpipe status --json`.
std::string FormatStatusJson(const StatusReport& report);
// The output of `farpipe status`.
std::string FormatStatus(const StatusReport& report);
// Names the workers that the request to stop may have missed.
std::string FormatStopResult(const StatusReport& report);

}  // namespace farpipe
