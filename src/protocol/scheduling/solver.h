#pragma once

// Decides which worker hosts which stage, and how many microbatches of each it computes. Pure
// functions, which the coordinator calls with measurements and `farpipe plan` with estimates.

#include <limits>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace farpipe {

// Work is in any one unit; a worker does `speed` units per second.
struct StageWork {
  double microbatch_work = 1;  // Of the three tasks.
  double update_work = 0;
  double message_bytes = 0;  // Of one activation for the next stage, and of its gradient.
  double sum_bytes = 0;      // Of one encoded gradient sum.
};

struct WorkerModel {
  std::string site;
  double speed = 1;
  std::optional<int> home_stage;  // Always hosted. Without one, the worker can host any stage.
  bool has_data = true;           // Stage 0 needs the data.
  int max_stage_count = std::numeric_limits<int>::max();
};

struct LinkModel {
  double bytes_per_second = std::numeric_limits<double>::infinity();
  double delay_seconds = 0;  // One way.
};

struct ClusterModel {
  int microbatch_count = 1;
  double audits_per_step = 1;  // Microbatches that are repeated for each contributing replica.
  bool is_synchronous = true;  // A step starts only after the previous one's update.
  int max_small_stage_replicas = 8;  // See ScaleThresholds.
  std::vector<StageWork> stages;
  std::vector<WorkerModel> workers;  // Sorted by site.
  // From one site to another. A link without an entry is never the bottleneck.
  std::map<std::pair<std::string, std::string>, LinkModel> links;
};

// The stages of each worker.
using Hosting = std::vector<std::set<int>>;

// The microbatches of each stage that each site computes.
using SiteShares = std::map<std::string, std::vector<int>>;

int CountComputingSites(const SiteShares& site_shares);

struct Allocation {
  std::vector<std::vector<int>> microbatch_counts;  // By stage, then by worker.
  SiteShares site_shares;
  double step_seconds = std::numeric_limits<double>::infinity();
  double compute_seconds = 0;                                        // Of the busiest worker.
  std::map<std::pair<std::string, std::string>, double> link_bytes;  // Per step.
};

// Minimizes the predicted step. Every stage must have a host. The result keeps
// `previous_shares` unless others are clearly better.
Allocation AllocateMicrobatches(const ClusterModel& cluster, const Hosting& hosting,
                                const SiteShares& previous_shares = {});

// The same with each site's share fixed. The step is infinite if a site cannot compute its share.
Allocation AllocateWithinSites(const ClusterModel& cluster, const Hosting& hosting,
                               const SiteShares& site_shares);

// Infinite unless the counts of each stage add up to the step.
double PredictStepSeconds(const ClusterModel& cluster, const Hosting& hosting,
                          const std::vector<std::vector<int>>& microbatch_counts);

// Wraps each site's stages around its workers, with spare replicas that absorb the loss of any one
// worker, as far as the predicted step gains or can afford them. A site's stages are those that its
// workers with a home stage host. The workers without one take the remaining stages.
// Unless `allows_guests`, a worker with a home stage hosts no other.
Hosting ChooseHosting(const ClusterModel& cluster, const Hosting& current, bool allows_guests);

// The workers of one site, as a range of ClusterModel::workers.
struct SiteRange {
  std::string name;
  size_t begin = 0;
  size_t end = 0;
};

std::vector<SiteRange> ListSites(const ClusterModel& cluster);

}  // namespace farpipe
