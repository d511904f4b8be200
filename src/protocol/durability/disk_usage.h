#pragma once

// The peak size of a worker's checkpoints. journal/bug-a203-disk-check.md has the measurements.

#include <vector>

#include "store/retention_policy.h"

namespace farpipe {

class DiskUsageModel {
 public:
  // `state_sizes_bytes` has one element per stage.
  DiskUsageModel(const RetentionPolicy& policy, const RuntimeSettings& settings,
                 const std::vector<uint64_t>& state_sizes_bytes);

  // `stored_bytes` is the sum of the state sizes of the stages whose snapshots the worker stores.
  uint64_t EstimatePeakBytes(uint64_t stored_bytes) const;

 private:
  // A worker that hosts as many stages as `stored_bytes` allows may hold the mirrors of as many
  // others as it had room for before. Returns the sum of their state sizes.
  uint64_t SumEarlierMirrorBytes(uint64_t stored_bytes) const;

  // The most steps that a worker holds of a stored stage, before and after the final commit.
  int64_t running_step_count_;
  int64_t final_step_count_;
  int64_t mirror_step_count_;  // Of a stage that it mirrored before a takeover, without origins.
  int64_t origin_count_;
  std::vector<uint64_t> state_sizes_bytes_;  // Descending.
  uint64_t total_bytes_;
};

}  // namespace farpipe
