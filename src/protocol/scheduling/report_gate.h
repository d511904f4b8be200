#pragma once

#include "protocol/host.h"

namespace farpipe {

// Keeps a new leader from planning until its replicas have reported, or a timeout has passed.
// Assignments from a part of the stage would make the replicas discard good work.
class ReportGate {
 public:
  explicit ReportGate(Time now) : start_time_(now) {}

  // Returns whether the leader may plan. `batching_delay` is zero in a small stage.
  bool Update(Time now, size_t replica_count, bool has_all_reports, Duration batching_delay);

 private:
  Time start_time_;
  size_t replica_count_ = 0;
  bool is_open_ = false;
};

}  // namespace farpipe
