#include "protocol/scheduling/site_lanes.h"

#include <cmath>
#include <cstdlib>
#include <limits>
#include <numeric>
#include <optional>

namespace farpipe {
namespace {

constexpr int kMaxMicrobatchesPerReplicaInOneSite = 4;
// Lanes save up to this multiple of what their speed alone suggests, because their slowest replicas
// become standbys (journal/standbys.md).
constexpr double kLaneGainFactor = 1.6;
// Shares change only by more than this part of the step.
constexpr int kShareToleranceDivisor = 50;

std::map<std::string, Lane> GroupBySite(std::span<const Presence* const> replicas) {
  std::map<std::string, Lane> lanes;
  for (size_t index = 0; index < replicas.size(); ++index) {
    if (replicas[index] != nullptr) {
      lanes[replicas[index]->site].replicas.push_back(static_cast<int>(index));
    }
  }
  return lanes;
}

Lane CreatePooledLane(std::span<const Presence* const> replicas, int microbatch_count) {
  Lane lane = CreateFullLane(replicas.size(), microbatch_count);
  std::erase_if(lane.replicas, [&](int index) { return replicas[index] == nullptr; });
  return lane;
}

// Returns the fewest replicas that any stage has in `site`.
int CountLeastReplicas(std::span<const Capacities> stages, const std::string& site) {
  int count = std::numeric_limits<int>::max();
  for (const Capacities& stage : stages) {
    const SiteCapacity* capacity = FindOrNull(stage, site);
    count = std::min(count, capacity != nullptr ? capacity->replica_count : 0);
  }
  return count;
}

// The other sites' capacities do not count, because their standbys lag and so are often not
// current. The previous site stays until it has lost a quarter of `min_replica_count`.
std::optional<std::string> SelectComputingSite(std::span<const Capacities> stages,
                                               int min_replica_count, const SiteShares& previous) {
  if (previous.size() == 1 &&
      4 * CountLeastReplicas(stages, previous.begin()->first) >= 3 * min_replica_count) {
    return previous.begin()->first;
  }
  for (const auto& entry : stages.front()) {
    if (CountLeastReplicas(stages, entry.first) >= min_replica_count) return entry.first;
  }
  return std::nullopt;
}

}  // namespace

Capacities FindSlowestStages(std::span<const Capacities> stages, int min_replica_count) {
  if (stages.empty() || stages.front().size() < 2) return {};
  Capacities least = stages.front();
  for (const Capacities& stage : stages) {
    if (stage.size() != least.size()) return {};
    for (const auto& [site, capacity] : stage) {
      SiteCapacity* minimum = FindOrNull(least, site);
      if (minimum == nullptr || capacity.replica_count < min_replica_count ||
          !std::isnormal(capacity.microbatches_per_second) ||
          capacity.microbatches_per_second < 0) {
        return {};
      }
      minimum->replica_count = std::min(minimum->replica_count, capacity.replica_count);
      minimum->microbatches_per_second =
          std::min(minimum->microbatches_per_second, capacity.microbatches_per_second);
    }
  }
  return least;
}

int CountReplicasForOneSite(int microbatch_count, const ScaleThresholds& thresholds) {
  return std::max(microbatch_count / kMaxMicrobatchesPerReplicaInOneSite,
                  thresholds.min_lane_replicas);
}

SiteShares ChooseSiteShares(std::span<const Capacities> stages, int microbatch_count,
                            const SiteShares& previous, const ScaleThresholds& thresholds,
                            Duration exchange_duration) {
  if (stages.empty()) return previous;
  const int min_replica_count = CountReplicasForOneSite(microbatch_count, thresholds);
  const Capacities sites = FindSlowestStages(stages, thresholds.min_lane_replicas);
  double total_speed = 0;
  for (const auto& entry : sites) total_speed += entry.second.microbatches_per_second;
  if (const auto site = SelectComputingSite(stages, min_replica_count, previous)) {
    const SiteCapacity* capacity = FindOrNull(sites, *site);
    const std::chrono::duration<double> time_saved_by_lanes(
        capacity == nullptr ? 0
                            : microbatch_count / capacity->microbatches_per_second -
                                  microbatch_count / total_speed);
    if (kLaneGainFactor * time_saved_by_lanes <= exchange_duration)
      return {{*site, microbatch_count}};
  }
  SiteShares shares;
  double cumulative_speed = 0;
  int assigned_count = 0;
  bool is_similar = previous.size() == sites.size();
  for (const auto& [site, capacity] : sites) {
    cumulative_speed += capacity.microbatches_per_second;
    const auto end =
        static_cast<int>(std::lround(microbatch_count * cumulative_speed / total_speed));
    const int share = shares[site] = end - std::exchange(assigned_count, end);
    const int* previous_share = FindOrNull(previous, site);
    is_similar = is_similar && previous_share != nullptr &&
                 std::abs(share - *previous_share) <= microbatch_count / kShareToleranceDivisor;
  }
  return is_similar ? previous : shares;
}

std::vector<Lane> SplitIntoLanes(std::span<const Presence* const> replicas,
                                 const SiteShares& shares, int microbatch_count) {
  const Lane pooled = CreatePooledLane(replicas, microbatch_count);
  std::map<std::string, Lane> sites = GroupBySite(replicas);
  const size_t min_replica_count = std::max<size_t>(pooled.replicas.size() / sites.size() / 4, 1);
  std::vector<Lane> lanes;
  auto next = pooled.microbatches.begin();
  for (const auto& [site, share] : shares) {
    Lane& lane = lanes.emplace_back(std::move(sites[site]));
    if (lane.replicas.size() < min_replica_count || share < 0 ||
        share > pooled.microbatches.end() - next) {
      return {pooled};
    }
    lane.microbatches.assign(next, next + share);
    next += share;
  }
  return next == pooled.microbatches.end() ? lanes : std::vector{pooled};
}

std::vector<Lane> GroupForRebalancing(std::span<const Presence* const> replicas,
                                      const SiteShares& shares) {
  if (shares.empty()) return {CreatePooledLane(replicas, 0)};
  std::vector<Lane> lanes;
  for (auto& entry : GroupBySite(replicas)) lanes.push_back(std::move(entry.second));
  return lanes;
}

}  // namespace farpipe
