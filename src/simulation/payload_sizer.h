#pragma once

#include <map>

#include "simulation/world.h"

namespace farpipe::simulation {

// Gives each frame's payload the size that it has in the model that the simulation stands for. A
// chunk names only its request, so this reads the requests from the subscriptions that pass.
class PayloadSizer {
 public:
  explicit PayloadSizer(const CostModel& costs) : costs_(costs) {}

  // Must see every frame that is sent.
  double ComputePayloadBytes(const Frame& frame);

 private:
  const CostModel& costs_;
  std::map<std::pair<WorkerName, uint64_t>, double> object_bytes_;  // By subscriber and request ID.
};

}  // namespace farpipe::simulation
