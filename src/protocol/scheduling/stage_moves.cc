#include "protocol/scheduling/stage_moves.h"

#include <algorithm>
#include <cmath>

namespace farpipe {
namespace {

// A donor must remain faster than the recipient was by this margin, so that no move is undone.
// Above kSmallStageReplicaCount replicas, the margin shrinks like the noise of their total speed.
constexpr float kSpeedMargin = 0.15F;
constexpr float kSmallStageReplicaCount = 4;
// Moves that speed up the slowest stage by less only make another stage the slowest.
constexpr float kMinSpeedup = 1.03F;

using PoolCapacities = std::vector<SiteCapacity>;  // By stage.
using Candidates = std::vector<MoveCandidate>;

PoolCapacities SumPool(std::span<const Capacities> stages, const SitePool& pool) {
  PoolCapacities totals;
  for (const Capacities& stage : stages) {
    SiteCapacity& total = totals.emplace_back();
    for (const auto& [site, capacity] : stage) {
      if (!pool.sites.contains(site)) continue;
      total.replica_count += capacity.replica_count;
      total.microbatches_per_second += capacity.microbatches_per_second;
    }
  }
  return totals;
}

// Returns a stage without a spare replica, or else the slowest.
size_t FindRecipient(const PoolCapacities& totals) {
  const auto get_rank = [](const SiteCapacity& total) {
    return std::pair(std::min(total.replica_count, 2), total.microbatches_per_second);
  };
  return std::min_element(
             totals.begin(), totals.end(),
             [&](auto& left, auto& right) { return get_rank(left) < get_rank(right); }) -
         totals.begin();
}

float GetRemainingSpeed(const PoolCapacities& totals, const MoveCandidate& candidate) {
  return totals[candidate.presence->stage.value()].microbatches_per_second -
         candidate.microbatches_per_second;
}

// Returns the candidate whose stage remains the fastest without it, or the end of `candidates`.
Candidates::iterator FindCandidate(Candidates& candidates, const PoolCapacities& totals,
                                   const SitePool& pool, size_t recipient,
                                   const Capacities& recipient_sites) {
  auto best = candidates.end();
  for (auto candidate = candidates.begin(); candidate != candidates.end(); ++candidate) {
    const Presence& presence = *candidate->presence;
    const size_t donor = presence.stage.value();
    if (donor == recipient || totals.at(donor).replica_count <= pool.min_replica_count ||
        !pool.sites.contains(presence.site) || !recipient_sites.contains(presence.site) ||
        (recipient == 0 && !presence.has_data)) {
      continue;
    }
    if (best == candidates.end() ||
        GetRemainingSpeed(totals, *candidate) > GetRemainingSpeed(totals, *best)) {
      best = candidate;
    }
  }
  return best;
}

float ComputeMinDonorSpeed(const SiteCapacity& recipient) {
  const float noise_factor =
      std::sqrt(kSmallStageReplicaCount / static_cast<float>(recipient.replica_count));
  return recipient.microbatches_per_second * (1 + kSpeedMargin * std::min(noise_factor, 1.0F));
}

// A stage may be slow because of its layers or because of its machines. The estimate assumes
// whichever lets the worker add more, so that too few workers move rather than too many.
void ApplyMove(float microbatches_per_second, SiteCapacity& donor, SiteCapacity& recipient) {
  const auto get_mean_speed = [](const SiteCapacity& capacity) {
    return capacity.microbatches_per_second / static_cast<float>(capacity.replica_count);
  };
  const float speed_ratio = std::max(get_mean_speed(recipient) / get_mean_speed(donor), 1.0F);
  --donor.replica_count;
  donor.microbatches_per_second -= microbatches_per_second;
  ++recipient.replica_count;
  recipient.microbatches_per_second += microbatches_per_second * speed_ratio;
}

}  // namespace

StageMoves SelectStageMoves(std::span<const Capacities> stages, const SitePool& pool,
                            std::vector<MoveCandidate> candidates) {
  PoolCapacities totals = SumPool(stages, pool);
  StageMoves moves;
  StageMoves tentative_moves;
  size_t recipient = FindRecipient(totals);
  float accepted_speed = totals[recipient].microbatches_per_second;
  while (totals[recipient].replica_count > 0) {
    const auto candidate = FindCandidate(candidates, totals, pool, recipient, stages[recipient]);
    const bool lacks_spare = totals[recipient].replica_count == 1;
    if (candidate == candidates.end() ||
        (!lacks_spare &&
         GetRemainingSpeed(totals, *candidate) < ComputeMinDonorSpeed(totals[recipient]))) {
      break;
    }
    tentative_moves[candidate->presence->name] = Stage(static_cast<int>(recipient));
    ApplyMove(candidate->microbatches_per_second, totals[candidate->presence->stage.value()],
              totals[recipient]);
    candidates.erase(candidate);
    recipient = FindRecipient(totals);
    if (lacks_spare || totals[recipient].microbatches_per_second >= kMinSpeedup * accepted_speed) {
      moves.merge(tentative_moves);
      accepted_speed = totals[recipient].microbatches_per_second;
    }
  }
  return moves;
}

}  // namespace farpipe
