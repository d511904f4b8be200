#include "protocol/scheduling/start_gate.h"

namespace farpipe {
namespace {

// Far below the time that a microbatch adds to a step, unless there are many replicas.
constexpr Duration kQuietTimePerMicrobatch = milliseconds(4);
constexpr Duration kMaxQuietTime = seconds(3);
constexpr Duration kMaxDelay = seconds(30);

}  // namespace

bool StartGate::HasStoppedGrowing(std::span<const Capacities> stages) {
  if (stages.empty()) return false;
  int replica_count = 0;
  for (const Capacities& stage : stages) {
    for (const auto& entry : stage) replica_count += entry.second.replica_count;
  }
  if (replica_count > replica_count_) {
    replica_count_ = replica_count;
    growth_time_ = context_.now;
  }
  const Duration quiet_time = kQuietTimePerMicrobatch * context_.GetTraining().microbatches;
  return context_.now >= growth_time_ + std::min(quiet_time, kMaxQuietTime);
}

// Stage 0 decides, because the other stages assign by its shares.
bool StartGate::Update(const StageView& view, std::span<const Capacities> stages,
                       const StageSummary* first_stage) {
  const auto has_work = [](const ReplicaView& replica) {
    return replica.progress != nullptr && !replica.progress->steps.empty();
  };
  is_open_ = is_open_ || context_.now >= creation_time_ + kMaxDelay ||
             context_.GetTraining().microbatches <=
                 context_.options.thresholds.max_small_step_microbatches ||
             std::any_of(view.replicas.begin(), view.replicas.end(), has_work) ||
             (context_.IsFirstStage() ? HasStoppedGrowing(stages)
                                      : first_stage != nullptr && !first_stage->lanes.empty());
  return is_open_;
}

}  // namespace farpipe
