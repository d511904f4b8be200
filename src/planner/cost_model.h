#pragma once

#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/digest.h"
#include "planner/memory_model.h"
#include "planner/stage_profile.h"

namespace farpipe {

// What a configuration does not say about its machines.
struct Hardware {
  // The sustained rate of one thread of speed 1. Empty measures this machine's cores instead.
  std::optional<double> teraflops;
  int busy_core_count = 1;             // While this machine's cores are measured.
  int worker_thread_count = 1;         // That share each measured task.
  double lan_mbit_per_second = 10000;  // From each machine to the others of its site.
  double disk_megabytes_per_second = 1000;
  size_t memory_mib = 0;      // Of each machine; 0 for no limit.
  MemoryModel worker_memory;  // PredictRun derives it from `memory_mib`.
  // The sites of the links in `cluster.links` that only `plan` knows. See AddUnlistedLinks.
  std::set<std::vector<std::string>> inferred_links;
  // CPU time outside the tasks; see simulation::ProtocolCosts. journal/simulated-cpu-time.md has
  // the measurements.
  double network_cpu_ms_per_megabyte = 2.5;
  double round_seconds = 350e-6;
  double frame_seconds = 20e-6;
  double task_jitter = 0.2;  // A task takes up to 1 + `task_jitter` times its shortest time.
  double speed_variation =
      0.35;  // Every few seconds a speed changes, by up to this part of its mean.
};

// Returns the `links` that the workers' configuration has. Only these get gateways and relays.
std::vector<LinkConfig> SelectListedLinks(std::vector<LinkConfig> links, const Hardware& hardware);

// Returns the number of cores that `launch` would keep busy.
int CountBusyCores(const Config& config);

// Returns the sites of the workers that have each stage as their home.
std::vector<std::set<std::string>> ListSitesByStage(const Config& config);

// Profiles the stages of any split of one model, with any codecs. It runs a model of one layer once
// per distinct codec, so its cost does not grow with the depth.
class StageCostModel {
 public:
  explicit StageCostModel(Hardware hardware) : hardware_(std::move(hardware)) {}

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

  Hardware hardware_;
  std::map<Digest, Components> components_by_codec_;
  std::optional<Components> first_components_;
};

}  // namespace farpipe
