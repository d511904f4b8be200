#include "protocol/scheduling/guest_gate.h"

#include <algorithm>
#include <utility>

namespace farpipe {
namespace {

// See ClusterModel::min_guest_gain.
constexpr double kMinImmediateGain = 0.25;
constexpr int kMinProposalStepCount = 3;

bool AddsReplicas(const Hosting& current, const Hosting& next) {
  return !std::ranges::equal(current, next, std::ranges::includes);
}

}  // namespace

Hosting GuestGate::ChooseHosting(const ClusterModel& cluster, const Hosting& current,
                                 bool allows_secondary_stages, Step agreed_step) {
  const std::optional<Step> proposal_step = std::exchange(proposal_step_, std::nullopt);
  const Layout layout(current.size(), ListStageGroups(cluster, current));
  if (std::exchange(layout_, layout) != layout) change_step_ = agreed_step;
  Hosting proposed = farpipe::ChooseHosting(cluster, current, allows_secondary_stages);
  if (!AddsReplicas(current, proposed) || agreed_step <= change_step_ + 1 ||
      (proposal_step && agreed_step >= *proposal_step + kMinProposalStepCount)) {
    return proposed;
  }
  ClusterModel strict_cluster = cluster;
  strict_cluster.min_guest_gain = kMinImmediateGain;
  Hosting hosting = farpipe::ChooseHosting(strict_cluster, current, allows_secondary_stages);
  // The estimates take several rounds to show the whole of a real change.
  if (AddsReplicas(current, hosting)) change_step_ = agreed_step;
  if (hosting != proposed) proposal_step_ = proposal_step.value_or(agreed_step);
  return hosting;
}

}  // namespace farpipe
