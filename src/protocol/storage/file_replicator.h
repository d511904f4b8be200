#pragma once

#include "protocol/durability/mirror_rule.h"
#include "protocol/membership/overlay.h"
#include "protocol/storage/disk.h"

namespace farpipe {

// The abandoned pinned steps of which one of `members` has a state that is not mirrored.
std::set<int64_t> ListUnmirroredAbandonedPins(const WorkerList& members);
// The abandoned pinned steps of which none of `members` has some stage.
std::set<int64_t> ListLostAbandonedPins(const Context& context, const WorkerList& members);

// Copies the tokenizer to every worker, and mirrors the pins that a rollback has abandoned. Each
// worker derives from WorkerInfo::shared_files what it must fetch.
class FileReplicator {
 public:
  FileReplicator(Context& context, Overlay& overlay, Disk& disk)
      : context_(context), overlay_(overlay), disk_(disk) {}

  // Whether it is known which files the disk has, or that it has failed.
  bool IsReady() const { return !files_ || keys_ || !disk_.GetError().empty(); }
  void OnRequest(const WorkerName& peer, const SharedFileRequest& request);
  void OnPart(const WorkerName& peer, const SharedFilePart& part);
  void ReplicateFiles();

 private:
  struct Transfer {
    WorkerName source;
    SharedFileRequest request;
    Time request_time = Time::min();
  };

  void RefreshKeys();
  std::optional<Transfer> SelectTransfer();
  void AbortTransfer();

  Context& context_;
  Overlay& overlay_;
  Disk& disk_;
  const std::shared_ptr<SharedFiles> files_ = context_.options.shared_files;
  std::optional<std::set<SharedFileKey>> keys_;
  std::optional<Transfer> transfer_;
  bool is_busy_ = false;
  uint64_t failure_count_ = 0;  // Rotates the sources.
  uint64_t membership_version_ = 0;
  Time next_refresh_time_ = Time::min();
};

}  // namespace farpipe
