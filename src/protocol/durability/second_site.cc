#include "protocol/durability/second_site.h"

#include <algorithm>

#include "protocol/context.h"

namespace farpipe {
namespace {

// Returns the newest usable state of each site that has a replica with a working disk.
std::map<std::string_view, std::optional<Step>> ListSiteSteps(const StageEvidence& evidence) {
  std::map<std::string_view, std::optional<Step>> site_steps;
  for (const ReplicaEvidence& replica : evidence.replicas) {
    if (const std::string* site = FindOrNull(evidence.working_disks, replica.name)) {
      site_steps[*site] = std::max(site_steps[*site], replica.state_step);
    }
  }
  return site_steps;
}

}  // namespace

bool HasSecondSite(const StageEvidence& evidence, const WorkerSites& holders,
                   Step last_committed_step) {
  std::set<std::string_view> sites;
  for (const auto& [worker, site] : holders) sites.insert(site);
  if (sites.size() >= 2) return true;
  for (const ReplicaEvidence& replica : evidence.replicas) {
    const std::string* site = FindOrNull(evidence.working_disks, replica.name);
    const bool is_known_to_lag =
        replica.has_report &&
        std::max(replica.state_step, replica.highest_held_step) < last_committed_step;
    if (site != nullptr && !is_known_to_lag) sites.insert(*site);
  }
  return sites.size() < 2;
}

void SecondSiteLag::Update(const StageEvidence& evidence, Step agreed_step) {
  std::vector<std::optional<Step>> steps;
  for (const auto& [site, step] : ListSiteSteps(evidence)) steps.push_back(step);
  std::sort(steps.rbegin(), steps.rend());
  if (steps.size() < 2 || steps[1] >= agreed_step) {
    *this = {};
    return;
  }
  if (!start_step_) start_step_ = agreed_step;
  // A site that applies totals as fast as they are made would keep its lag for ever, so its
  // progress earns no further steps. Behind a lone replica it does: AuditQuorum shrinks that lag.
  const auto is_current = [&](const auto& replica) { return replica.state_step >= agreed_step; };
  const bool is_lone =
      std::count_if(evidence.replicas.begin(), evidence.replicas.end(), is_current) <= 1;
  const Step reference_step = is_lone ? *std::max(start_step_, steps[1]) : *start_step_;
  is_overdue_ = is_overdue_ || agreed_step - reference_step > kMaxLagSteps;
}

}  // namespace farpipe
