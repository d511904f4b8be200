#pragma once

#include <functional>
#include <future>
#include <map>

#include "archive/archive_reader.h"
#include "worker/run_selector.h"
#include "worker/worker_services.h"

namespace farpipe {

// Holds a worker without a commit back until it has restored its stage from checkpoint.archive,
// has seen that the archive has no step, or has met a peer that is further than the archive. So it
// starts at step 0 only if the archive has answered, and holds no other run.
class ArchiveRestorer {
 public:
  struct Callbacks {
    std::function<void(std::string)> set_waiting_for;
    std::function<void()> dial_join_addresses;
  };

  ArchiveRestorer(WorkerServices services, Callbacks callbacks)
      : services_(services), callbacks_(std::move(callbacks)) {}

  // Ends when the worker may select its run, or is exiting; it restarts in the archive's history if
  // that is longer than its own. Returns why it must not start a new run, or an empty string.
  Task<std::string> RestoreStage(const RunSelectorOptions& selector);
  void OnHello(const Hello& hello);

 private:
  // Throws Error, and IncompatibilityError for another run.
  Task<> AttemptRestore(const RunSelectorOptions& selector);
  // Runs `job`, and dials meanwhile. Returns false if a peer or the exit has made it unnecessary.
  Task<bool> RunUnlessObsolete(std::function<void()> job, bool writes_store);
  Task<> DialFor(Duration duration);
  bool HasPeerAhead() const;

  const WorkerServices services_;
  const Callbacks callbacks_;
  std::shared_ptr<ArchiveReader> archive_;
  // Set once an attempt has ended, or taken long. The history is empty while the archive fails.
  std::optional<std::pair<RunHistory, Step>> archived_;
  std::map<WorkerName, std::pair<RunHistory, Step>> peers_;  // Those with a commit.
  bool is_active_ = false;
  std::optional<JobThread> thread_;
};

}  // namespace farpipe
