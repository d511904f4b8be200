#pragma once

#include "archive/archiver.h"
#include "status/status_report.h"
#include "worker/node_runner.h"
#include "worker/worker_services.h"

namespace farpipe {

// Connects a running node to checkpoint.archive: tells the Archiver of commits, and shortens a
// replay with the archive's states. Without that setting, it only tracks the ArchiveRole.
class ArchiveSupervisor {
 public:
  // Reads the state directory.
  explicit ArchiveSupervisor(WorkerServices services);

  // Call once, before the node exists. `runs` is its history, or its one run.
  void StartUploads(const RunHistory& runs, bool is_paused);
  // Runs for as long as the node does.
  Task<> WatchNode(NodeRunner& runner);

  bool NeedsStep(Step step) const { return archiver_ && archiver_->NeedsStep(step); }
  // For NodeOptions::is_archiving, which is asked only once the final step is committed.
  bool IsArchivingEnd();
  void FillStatus(StatusReport& status) const;
  // Says whether the archive has the end of a finished run, and counts it as a site.
  void UpdateOutcome(NodeOutcome& outcome) const;

 private:
  PeerRoles GetPeerRoles(const Node& node) const;
  void LimitUploadRate(const RunStatus& status);
  Task<> FollowArchivedForks();
  Task<> ShareOwnership(NodeRunner& runner);
  Task<> ShortenReplays(NodeRunner& runner);

  const WorkerServices services_;
  const Digest archive_id_;  // Of the location.
  ArchiveOwnership ownership_;
  RunHistory runs_;
  std::optional<Archiver> archiver_;
  std::optional<JobThread> download_thread_;
};

}  // namespace farpipe
