#pragma once

#include <filesystem>
#include <vector>

#include "protocol/durability/disk_usage.h"
#include "store/retention_policy.h"
#include "worker/worker_options.h"

namespace farpipe {

// Compares the disk space that a worker's checkpoints can take with what its state directory has.
// Only the constructor is expensive. Nothing here writes.
class DiskCheck {
 public:
  // `options.config` must be complete.
  explicit DiskCheck(const WorkerOptions& options);

  // Throws Error if the directory is not writable, or has no space for the worker's first stage and
  // for copies of kMaxCopyStageCount others.
  void CheckCapacity() const;
  // The number of stages whose checkpoints fit, but at least the number that CheckCapacity covers.
  int CountStorableStages() const;

 private:
  // `state_size_bytes` is the sum over the stages whose snapshots the worker stores.
  void CheckSpace(uint64_t state_size_bytes) const;

  std::filesystem::path directory_;
  Stage stage_;
  RunHistory history_;
  RetentionPolicy policy_;
  std::vector<uint64_t> state_sizes_bytes_;
  DiskUsageModel usage_;
  uint64_t event_log_bytes_;
};

}  // namespace farpipe
