#include "protocol/scheduling/start_gate.h"

#include "protocol/scheduling/cluster_model.h"

namespace farpipe {
namespace {

// A step that begins while sessions still open everywhere is slow too.
constexpr Duration kMinQuietDuration = seconds(1);

}  // namespace

bool IsStartingLongSteps(const Context& context) {
  return context.step_duration == Duration() && ComputeStartDelay(context.options) > Duration();
}

StartGate::StartGate(const Context& context, const Membership& membership)
    : context_(context),
      membership_(membership),
      start_delay_(ComputeStartDelay(context.options)) {}

void StartGate::Growth::RecordCount(size_t new_count, Time now) {
  if (!IsNearlyAll(count, new_count)) *this = {new_count, now};
}

void StartGate::ObserveMembers() {
  members_.RecordCount(membership_.ListReachable().size(), context_.now);
}

// In a large cluster, the reports follow the records by seconds. The delay then counts from the
// records, and shrinks with the part of the step that each replica would have to compute.
bool StartGate::Update(size_t replica_count) {
  replicas_.RecordCount(replica_count, context_.now);
  if (context_.now >= replicas_.time + start_delay_) return true;
  const auto small_count =
      static_cast<int64_t>(context_.options.thresholds.max_small_stage_replicas);
  int64_t min_count = INT64_MAX;
  for (Stage stage; stage < Stage(context_.GetStageCount()); ++stage) {
    min_count = std::min<int64_t>(min_count, std::ssize(membership_.ListReplicas(stage)));
  }
  return min_count > small_count &&
         IsNearlyAll(replica_count, membership_.ListReachable().size()) &&
         context_.now >=
             members_.time + std::max(start_delay_ * small_count / min_count, kMinQuietDuration);
}

}  // namespace farpipe
