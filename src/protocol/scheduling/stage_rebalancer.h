#pragma once

#include <set>
#include <span>
#include <vector>

#include "protocol/scheduling/run_tracker.h"
#include "protocol/scheduling/stage_moves.h"

namespace farpipe {

// Returns one batch of moves inside each site that has a share, or across all sites if none has.
StageMoves SelectMovesInLanes(std::span<const Capacities> stages, const SiteShares& shares,
                              const std::vector<MoveCandidate>& candidates, int microbatch_count,
                              const ScaleThresholds& thresholds);

// Decides, in stage 0's leader, when workers move between stages. An imbalance must show in every
// sample of the capacities for runtime.rebalance_delay_ms. The moves then follow from the samples'
// mean, and the next measurement begins when they are complete.
class StageRebalancer {
 public:
  StageRebalancer(const Context& context, const Membership& membership, const RunTracker& run)
      : context_(context), membership_(membership), run_(run) {}

  // `stages` is empty while a stage's capacities are unknown. `own_spare_replicas` are stage 0's.
  void Update(std::span<const Capacities> stages, const SiteShares& shares,
              std::span<const SpareReplica> own_spare_replicas);
  // The moves that are not complete.
  const StageMoves& moves() const { return moves_; }

 private:
  std::vector<MoveCandidate> ListCandidates(std::span<const SpareReplica> own_spare_replicas) const;
  // Returns the last sample's replicas at each stage's and site's mean time per microbatch.
  std::vector<Capacities> AverageSamples() const;
  void DropFinishedMoves();

  const Context& context_;
  const Membership& membership_;
  const RunTracker& run_;
  Time next_sample_time_{};
  std::vector<std::vector<Capacities>> samples_;
  std::set<size_t> stages_without_spare_;
  StageMoves moves_;
  Step decision_step_;
};

}  // namespace farpipe
