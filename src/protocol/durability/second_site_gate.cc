#include "protocol/durability/second_site_gate.h"

#include <algorithm>

#include "protocol/durability/catch_up_planner.h"

namespace farpipe {
namespace {

// Returns each site's newest usable state, newest first. Replicas that cannot save do not count.
std::vector<std::optional<Step>> ListSiteSteps(const StageView& view) {
  std::vector<std::optional<Step>> steps;
  const std::string* site = nullptr;
  for (const ReplicaView& replica : view.replicas) {
    if (!replica.presence->disk_error.empty()) continue;
    if (site == nullptr || *site != replica.presence->site) steps.emplace_back();
    site = &replica.presence->site;
    steps.back() = std::max(steps.back(), replica.GetUsableStep(view.base_step));
  }
  std::sort(steps.rbegin(), steps.rend());
  return steps;
}

}  // namespace

void SecondSiteGate::Update(const StageView& view) {
  const std::vector<std::optional<Step>> site_steps = ListSiteSteps(view);
  if (site_steps.size() < 2 || site_steps[1] >= view.agreed_step) {
    *this = {};
    return;
  }
  if (!start_step_) start_step_ = view.agreed_step;
  // A site that applies totals as fast as they are made would keep its lag for ever, so its
  // progress earns no further commits. Behind a lone replica it does: the commit rule shrinks that
  // lag.
  const auto is_current = [&](const ReplicaView& replica) {
    return replica.GetUsableStep(view.base_step) >= view.agreed_step;
  };
  const bool is_lone = std::count_if(view.replicas.begin(), view.replicas.end(), is_current) <= 1;
  const Step reference_step = is_lone ? *std::max(start_step_, site_steps[1]) : *start_step_;
  if (view.agreed_step - reference_step > CatchUpPlanner::kMaxLagSteps) {
    is_open_ = false;
  }
}

}  // namespace farpipe
