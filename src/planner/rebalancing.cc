#include "planner/rebalancing.h"

#include "planner/cluster_view.h"

namespace farpipe {

std::optional<Rebalancing> PredictRebalancing(Config config,
                                              const std::vector<StageProfile>& profiles,
                                              const Hardware& hardware, const SimulatedStep& step) {
  constexpr int kMaxBatchCount = 16;
  if (config.runtime.rebalance_delay_ms == 0) return std::nullopt;
  Rebalancing rebalancing;
  for (int batch = 0; batch < kMaxBatchCount; ++batch) {
    const StageMoves moves = ClusterView(config, profiles).SelectMoves(step.site_shares);
    if (moves.empty()) break;
    rebalancing.delay_seconds += config.runtime.rebalance_delay_ms / 1e3;
    for (WorkerConfig& worker : config.cluster.workers) {
      if (const Stage* stage = FindOrNull(moves, worker.name)) {
        rebalancing.new_stages[worker.name] = worker.stage = stage->value();
      }
    }
  }
  if (rebalancing.new_stages.empty()) return std::nullopt;
  rebalancing.step_seconds = SimulateStep(config, profiles, hardware).seconds;
  return rebalancing;
}

}  // namespace farpipe
