#pragma once

#include <string>
#include <variant>
#include <vector>

#include "monitor/status_report.h"
#include "store/checkpoint_file.h"
#include "transport/tls_context.h"

namespace farpipe {

// The requests of the client channel. WorkerClient's methods define the replies.
struct StatusQuery {
  FARPIPE_FIELDS()
};
struct StopQuery {
  FARPIPE_FIELDS()
};
struct CommitsQuery {
  Step first_step;
  FARPIPE_FIELDS(first_step)
};
struct CheckpointListQuery {
  FARPIPE_FIELDS()
};
struct CheckpointQuery {
  StateInfo info;
  FARPIPE_FIELDS(info)
};
using Query =
    std::variant<StatusQuery, StopQuery, CommitsQuery, CheckpointListQuery, CheckpointQuery>;

inline constexpr size_t kMaxCommitsPerQuery = 4096;

// Asks running workers. Every method blocks, and throws Error naming the address. Thread-safe.
class WorkerClient {
 public:
  explicit WorkerClient(std::string_view secret) : tls_context_(secret) {}

  // Covers the whole run, with each worker's address.
  StatusReport FetchStatus(const std::string& address) const;
  // Ends the run at its last commit, and returns the worker's last status.
  StatusReport StopRun(const std::string& address) const;
  // Up to kMaxCommitsPerQuery consecutive records of the worker's commit log.
  std::vector<CommitRecord> FetchCommits(const std::string& address, Step first_step) const;
  // What is on the worker's disk, in order of step.
  std::vector<CheckpointEntry> FetchCheckpointList(const std::string& address) const;
  // The canonical encoding of the state with the stage, step and digest of `info`, verified.
  SharedBytes FetchCheckpoint(const std::string& address, const StateInfo& info) const;

 private:
  TlsContext tls_context_;
};

}  // namespace farpipe
