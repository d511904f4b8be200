#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/digest.h"
#include "planner/stage_profile.h"

namespace farpipe {

// What a configuration does not say about its machines.
struct Hardware {
  // The sustained rate of one thread of speed 1. Empty measures this machine's cores instead.
  std::optional<double> teraflops;
  int busy_core_count = 1;             // While this machine's cores are measured.
  double lan_mbit_per_second = 10000;  // From each machine to the others of its site.
  double disk_megabytes_per_second = 1000;
};

// Returns the number of cores that `launch` would keep busy.
int CountBusyCores(const Config& config);

// Profiles the stages of any split of one model, with any codecs. It runs a model of one layer once
// per distinct codec, so its cost does not grow with the depth.
class CostModel {
 public:
  explicit CostModel(Hardware hardware) : hardware_(hardware) {}

  const Hardware& hardware() const { return hardware_; }
  // All calls must agree in everything but model.layers_per_stage and [compression].
  std::vector<StageProfile> GetStageProfiles(const RunDefinition& definition);

 private:
  // The parts that stages are made of, with the same codec at every boundary.
  struct Components {
    StageProfile embedding;
    StageProfile head;
    StageProfile layer;
    StageProfile boundary_side;  // The mean of the sender's and the receiver's.
  };

  const Components& GetComponents(const RunDefinition& definition, const BoundaryLayout& boundary);

  const Hardware hardware_;
  std::map<Digest, Components> components_by_codec_;
  std::optional<Components> first_components_;
};

}  // namespace farpipe
