#include "protocol/scheduling/stage_rebalancer.h"

#include "protocol/scheduling/site_lanes.h"

namespace farpipe {
namespace {

constexpr int kSamplesPerDelay = 10;
// A worker leaves within about four steps, unless its leader can no longer spare it.
constexpr int kMoveTimeoutSteps = 12;

std::set<size_t> ListStagesWithoutSpare(std::span<const Capacities> stages) {
  std::set<size_t> indices;
  for (size_t index = 0; index < stages.size(); ++index) {
    int replica_count = 0;
    for (const auto& entry : stages[index]) replica_count += entry.second.replica_count;
    if (replica_count < 2) indices.insert(index);
  }
  return indices;
}

}  // namespace

// Each lane is as fast as its own slowest stage, and a site without a share needs no balance.
StageMoves SelectMovesInLanes(std::span<const Capacities> stages, const SiteShares& shares,
                              const std::vector<MoveCandidate>& candidates, int microbatch_count,
                              const ScaleThresholds& thresholds) {
  if (shares.empty()) {
    SitePool pool;
    for (const Capacities& stage : stages) {
      for (const auto& entry : stage) pool.sites.insert(entry.first);
    }
    return SelectStageMoves(stages, pool, candidates);
  }
  const int min_replica_count = shares.size() == 1
                                    ? CountReplicasForOneSite(microbatch_count, thresholds)
                                    : thresholds.min_lane_replicas;
  StageMoves moves;
  for (const auto& entry : shares) {
    const SitePool lane{{entry.first}, std::max(min_replica_count, kMinDonorReplicaCount)};
    moves.merge(SelectStageMoves(stages, lane, candidates));
  }
  return moves;
}

std::vector<MoveCandidate> StageRebalancer::ListCandidates(
    std::span<const SpareReplica> own_spare_replicas) const {
  std::vector<MoveCandidate> candidates;
  for (Stage stage; stage < Stage(context_.GetStageCount()); ++stage) {
    const StageSummary* summary = run_.FindSummary(stage);
    const bool is_own = stage == context_.options.stage;
    if (!is_own && summary == nullptr) continue;
    for (const auto& [name, speed] : is_own ? own_spare_replicas : summary->spare_replicas) {
      const Presence* presence = membership_.FindReachable(name);
      if (presence != nullptr && presence->stage == stage) candidates.push_back({presence, speed});
    }
  }
  return candidates;
}

// A mean of the speeds would be dominated by those that are assumed before the first measurement.
std::vector<Capacities> StageRebalancer::AverageSamples() const {
  std::vector<Capacities> stages = samples_.back();
  for (size_t index = 0; index < stages.size(); ++index) {
    for (auto& [site, capacity] : stages[index]) {
      float total_seconds = 0;
      int sample_count = 0;
      for (const std::vector<Capacities>& sample : samples_) {
        const SiteCapacity* sampled = FindOrNull(sample[index], site);
        if (sampled == nullptr) continue;
        total_seconds +=
            static_cast<float>(sampled->replica_count) / sampled->microbatches_per_second;
        ++sample_count;
      }
      capacity.microbatches_per_second =
          static_cast<float>(capacity.replica_count * sample_count) / total_seconds;
    }
  }
  return stages;
}

void StageRebalancer::DropFinishedMoves() {
  std::erase_if(moves_, [&](const auto& entry) {
    const Presence* presence = membership_.FindReachable(entry.first);
    return presence == nullptr || presence->stage == entry.second ||
           run_.GetBaseStep() > decision_step_ + kMoveTimeoutSteps;
  });
}

void StageRebalancer::Update(std::span<const Capacities> stages, const SiteShares& shares,
                             std::span<const SpareReplica> own_spare_replicas) {
  const Duration delay = milliseconds(context_.options.settings.rebalance_delay_ms);
  if (delay == Duration()) return;
  DropFinishedMoves();
  // A stage's capacities are unknown for a moment when its leader changes.
  if (stages.empty() || context_.now < next_sample_time_) return;
  next_sample_time_ = context_.now + delay / kSamplesPerDelay;
  const std::set<size_t> stages_without_spare = ListStagesWithoutSpare(stages);
  if (std::exchange(stages_without_spare_, stages_without_spare) != stages_without_spare) {
    samples_.clear();
    moves_.clear();
  }
  const std::vector<MoveCandidate> candidates = ListCandidates(own_spare_replicas);
  const auto select_moves = [&](std::span<const Capacities> capacities) {
    return SelectMovesInLanes(capacities, shares, candidates, context_.GetTraining().microbatches,
                              context_.options.thresholds);
  };
  if (!moves_.empty() || select_moves(stages).empty()) return samples_.clear();
  samples_.emplace_back(stages.begin(), stages.end());
  if (samples_.size() <= kSamplesPerDelay) return;
  moves_ = select_moves(AverageSamples());
  decision_step_ = run_.GetBaseStep();
  samples_.erase(samples_.begin(), moves_.empty() ? samples_.begin() + 1 : samples_.end());
}

}  // namespace farpipe
