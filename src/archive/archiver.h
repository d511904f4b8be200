#pragma once

#include <memory>

#include "archive/archive_status.h"
#include "archive/directory_owner.h"
#include "archive/local_contents.h"
#include "config/runtime_settings.h"

namespace farpipe {

struct ArchiverOptions {
  ArchiveSource source;
  RuntimeSettings settings;                 // Its `archive` is not empty.
  std::filesystem::path metrics_directory;  // See MetricsWriter.
  std::string owner;                        // See TaskClaims.
  int thread_count = 1;                     // Of the training, which has priority.
  bool is_paused = false;                   // It then deletes nothing, and runs no command.
  bool has_peers = false;                   // If so, call Archiver::SetPeerRoles regularly.
  // Gets each new error, on the archiver's thread.
  std::function<void(const std::string&)> on_warning;
};

// Keeps the archive of a state directory up to date, on a thread of its own. No method waits for
// the archive or the disk. Thread-safe.
class Archiver {
 public:
  // Throws Error if the location is invalid.
  explicit Archiver(ArchiverOptions options);
  // Cancels the upload in progress.
  ~Archiver();

  // Returns whether `step` has reached a new snapshot. From the final step on, nothing is paced.
  bool OnCommit(Step step);
  // All workers must upload the same snapshots. See RetentionPolicy::peer_rules.
  void SetPeerRules(const std::set<RetentionRule>& rules);
  // A pin's removal may have come from a copy, so its upload waits for the next call.
  void SetPeerRoles(const PeerRoles& roles);
  // 0 is no limit.
  void SetMaxBytesPerSecond(double rate);
  // Whether retention must keep the local checkpoints of `step` for now.
  bool NeedsStep(Step step) const;

  // Whether an exit should wait: the archive lacks something, and there has been recent progress.
  bool IsBusy() const;
  void WaitUntilIdle() const;
  ArchiveStatus GetStatus() const;

 private:
  class Implementation;
  // The thread shares it, because a call to a hung file system may outlast this object.
  const std::shared_ptr<Implementation> implementation_;
};

}  // namespace farpipe
