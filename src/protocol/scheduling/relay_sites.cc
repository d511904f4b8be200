#include "protocol/scheduling/relay_sites.h"

#include <algorithm>

#include "protocol/membership/detours.h"

namespace farpipe {

void PlanDetours(std::span<const LinkConfig> links, double slow_mbit_per_second,
                 ClusterModel& cluster) {
  cluster.detours.clear();
  const std::vector<std::set<std::string>> home_sites = ListHomeSites(cluster);
  // The workers without a home stage are needed for the stages without a home worker.
  if (std::ranges::any_of(home_sites, &std::set<std::string>::empty)) return;
  for (const SiteRange& relay_site : ListSites(cluster)) {
    const auto has_site = [&](const auto& sites) { return sites.contains(relay_site.name); };
    if (std::ranges::any_of(home_sites, has_site)) continue;
    for (size_t stage = 1; stage < home_sites.size(); ++stage) {
      if (home_sites[stage - 1].size() > 1 || home_sites[stage].size() > 1) continue;
      const std::string& site = *home_sites[stage - 1].begin();
      const std::string& next_site = *home_sites[stage].begin();
      const std::optional<double> part =
          FindDetourPart(links, slow_mbit_per_second, site, relay_site.name, next_site);
      if (!part) continue;
      Detour& detour = cluster.detours[std::minmax(site, next_site)];
      if (*part >= detour.part) detour = {relay_site.name, *part};
    }
  }
}

bool IsRelaySite(const ClusterModel& cluster, const std::string& site) {
  return std::ranges::any_of(cluster.detours,
                             [&](const auto& entry) { return entry.second.relay_site == site; });
}

std::vector<LinkPart> ListLinkParts(const ClusterModel& cluster, const std::string& source,
                                    const std::string& destination) {
  const Detour* detour = FindOrNull(cluster.detours, std::minmax(source, destination));
  if (detour == nullptr) return {{{source, destination}}};
  return {{{source, destination}, 1 - detour->part},
          {{source, detour->relay_site}, detour->part},
          {{detour->relay_site, destination}, detour->part}};
}

}  // namespace farpipe
