#pragma once

#include <set>
#include <vector>

#include "protocol/membership/overlay.h"
#include "protocol/storage/disk.h"

namespace farpipe {

// Fills the gaps that damage has left in the local commit log and its copies, from neighbours, in
// the background. Nothing waits for it, because every copy of a record may be lost.
class LogRepairer {
 public:
  // `on_repaired` receives each record that the log has again.
  LogRepairer(Context& context, Overlay& overlay, Disk& disk,
              std::function<void(const CommitRecord&)> on_repaired)
      : context_(context), overlay_(overlay), disk_(disk), on_repaired_(std::move(on_repaired)) {}

  void AddMissingStep(Step step) { missing_steps_.insert(step); }
  // Adds the gap that a read has met at `first_step`, up to `end_step`, which is durable.
  void DetectGap(Step first_step, Step end_step);
  // Returns the first step from `step` on that is not in a gap.
  Step SkipGap(Step step) const;
  void OnRecords(const std::vector<CommitRecord>& records);
  void RequestRecords();

 private:
  // Ends the gaps that a transient read error has caused.
  void RereadGaps();
  void FinishRepair(const std::vector<CommitRecord>& records);

  Context& context_;
  Overlay& overlay_;
  Disk& disk_;
  std::function<void(const CommitRecord&)> on_repaired_;
  std::set<Step> missing_steps_;
  bool is_restoring_ = false;
  bool is_detecting_ = false;
  bool has_reread_gaps_ = false;
  // A pass asks each neighbour in turn for each gap.
  size_t peer_index_ = 0;
  Step next_step_;
  int pass_count_ = 0;
  Time next_request_time_ = Time::min();
};

}  // namespace farpipe
