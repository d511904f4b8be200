#pragma once

// Decides which worker hosts which stage, and how many microbatches of each it computes. Pure
// functions, which the coordinator calls with measurements and `farpipe plan` with estimates.

#include <cstdint>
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
  // Sites whose replicas of this stage only apply the updates, while another site hosts it.
  std::set<std::string> standby_sites;
  // For the two sites of each configured link, in ascending order: the time for which the stage's
  // activations of one step would occupy it.
  std::map<std::pair<std::string, std::string>, double> output_link_seconds;
};

struct WorkerModel {
  std::string site;
  double speed = 1;
  std::optional<int> home_stage;  // Always hosted. Without one, the worker is unassigned.
  bool has_data = true;           // Stage 0 needs the data.
  int max_stage_count = std::numeric_limits<int>::max();
  // By hosted stage: the coordinator's round that added it. It is absent for a new replica.
  std::map<int, int64_t> start_rounds;
  // Where only some workers are needed, they are chosen by their speed times this.
  double preference = 1;
};

// See Detours.
struct Detour {
  std::string relay_site;
  double part = 0;  // Of the messages.
};

struct ClusterModel {
  int microbatch_count = 1;
  double audits_per_step = 1;  // Microbatches that are repeated for each contributing replica.
  double step_seconds = 0;     // As measured; 0 if unknown.
  // A worker has just slowed down by far more than noise, so any gain is real.
  bool has_large_change = false;
  // Otherwise, further replicas must save this part of the busiest worker's time after their costs.
  double min_guest_gain = 0;
  // A stage with more hosts uses only those that shorten the step. See ConcentrateShares.
  size_t max_small_stage_host_count = std::numeric_limits<size_t>::max();
  // See ScaleThresholds::max_small_stage_replicas.
  size_t max_unbatched_host_count = std::numeric_limits<size_t>::max();
  std::vector<StageWork> stages;
  std::vector<WorkerModel> workers;                               // Sorted by site.
  std::map<std::pair<std::string, std::string>, Detour> detours;  // By the link's sites, ascending.
  // Workers compute the next step during the drain, the sums and the update
  // (journal/overlap-schedule.md).
  bool has_overlapping_steps = false;

  // An exchange of sums does not lengthen the step unless it takes longer than this.
  double GetHiddenExchangeSeconds() const {
    return has_overlapping_steps ? 0.15 * step_seconds : 0;
  }
};

// The stages of each worker.
using Hosting = std::vector<std::set<int>>;

// By stage, then by worker.
using MicrobatchCounts = std::vector<std::vector<int>>;

// Returns `current` with the fewest changes such that, as far as memory and data allow:
// - every stage that has no worker of its own is on two unassigned workers, in two sites;
// - a worker hosts a further stage only if that pays. Unless `allows_secondary_stages`, a worker
//   with a home stage hosts no other;
// - the guests that give a stage its minimum of hosts are its oldest, whatever their speeds.
// The result is a fixed point: with the same `cluster`, a second call changes nothing.
Hosting ChooseHosting(const ClusterModel& cluster, const Hosting& current,
                      bool allows_secondary_stages);

// Divides each stage among its hosts, so that the last one finishes as early as possible. Each site
// gets the same share of all stages that the same sites host, unless unequal shares pay. Every
// stage must have a host.
MicrobatchCounts ComputeShares(ClusterModel cluster, const Hosting& hosting);

// Returns the time for which each stage's busiest contributor computes in a step. It is infinite
// unless the counts of the stage's hosts add up to the step.
std::vector<double> ComputeStageSeconds(const ClusterModel& cluster, const Hosting& hosting,
                                        const MicrobatchCounts& counts);

// Whether shortening the busiest worker's time to `new_seconds` is worth more than the messages
// that further replicas or unequal shares add, and than the error of the measurements.
bool IsWorthwhileGain(const ClusterModel& cluster, double seconds, double new_seconds);

// The workers of one site, as a range of ClusterModel::workers.
struct SiteRange {
  std::string name;
  size_t begin = 0;
  size_t end = 0;
};

std::vector<SiteRange> ListSites(const ClusterModel& cluster);

// By stage: the sites of its home workers.
std::vector<std::set<std::string>> ListHomeSites(const ClusterModel& cluster);

// The stages that the same sites host.
struct StageGroup {
  std::set<std::string> sites;
  std::vector<int> stages;
  bool operator==(const StageGroup&) const = default;
};

std::vector<StageGroup> ListStageGroups(const ClusterModel& cluster, const Hosting& hosting);

}  // namespace farpipe
