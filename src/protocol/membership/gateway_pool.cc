#include "protocol/membership/gateway_pool.h"

#include <cmath>
#include <tuple>

#include "base/digest.h"
#include "base/random.h"
#include "protocol/batching.h"

namespace farpipe {
namespace {

// What one pair is to carry, relative to the fastest link that has only one. A core relays a few
// hundred Mbit/s in packets of 1,500 bytes, and the pairs' loads are uneven.
constexpr double kPairLoadFactor = 0.7;
// A link that would need more pairs is used directly.
constexpr double kMaxPairCount = 8;
// With a shorter round trip, slow start costs less than the two further hops.
constexpr double kMinRoundTripMs = 10;

uint64_t HashName(const std::string& name) { return ComputeDigest(AsBytes(name)).low; }

}  // namespace

size_t GatewayPool::CountPairs(const std::string& first_site, const std::string& second_site,
                               const std::map<std::string, WorkerList>& sites) const {
  const LinkConfig* link =
      first_site != second_site ? context_.options.FindLink(first_site, second_site) : nullptr;
  if (link == nullptr || link->round_trip_ms < kMinRoundTripMs) return 0;
  const ScaleThresholds& thresholds = context_.options.thresholds;
  const double count =
      std::ceil(link->mbit_per_second / (kPairLoadFactor * thresholds.min_direct_mbit_per_second));
  // A small site has few pairs of workers, which keep their own windows.
  const size_t worker_count = std::min(sites.at(first_site).size(), sites.at(second_site).size());
  const bool is_small = worker_count <= 2 * thresholds.max_small_stage_replicas;
  return count > kMaxPairCount || is_small ? 0 : static_cast<size_t>(count);
}

std::map<std::string, std::vector<WorkerName>> GatewayPool::SelectGateways(
    const std::string& site, const std::map<std::string, WorkerList>& sites) const {
  struct Candidate {
    const WorkerInfo* worker;
    uint64_t hash;
    int role_count = 0;
  };
  std::vector<Candidate> candidates;
  for (const WorkerInfo* worker : sites.at(site)) {
    candidates.push_back({worker, HashName(worker->name)});
  }
  std::map<std::string, std::vector<WorkerName>> gateways;
  for (const auto& [other_site, workers] : sites) {
    for (size_t index = CountPairs(site, other_site, sites); index > 0; --index) {
      const RandomStream ranks{HashName(other_site), index};
      Candidate& best = *std::ranges::max_element(candidates, {}, [&](const Candidate& candidate) {
        return std::tuple(IsFastGateway(*candidate.worker), -candidate.role_count,
                          ranks.GetBits(candidate.hash));
      });
      ++best.role_count;
      gateways[other_site].push_back(best.worker->name);
    }
  }
  return gateways;
}

std::map<std::string, GatewayPool::WorkerList> GatewayPool::GroupCandidates() const {
  std::map<std::string, WorkerList> sites;
  if (!HasLargeStage(context_, membership_)) return sites;
  for (const WorkerInfo* worker : membership_.ListReachable()) {
    sites[worker->site].push_back(worker);
  }
  return sites;
}

std::set<WorkerName> GatewayPool::ListGateways() const {
  const std::map<std::string, WorkerList> sites = GroupCandidates();
  std::set<WorkerName> names;
  for (const auto& [site, workers] : sites) {
    for (const auto& [other_site, gateways] : SelectGateways(site, sites)) {
      names.insert(gateways.begin(), gateways.end());
    }
  }
  return names;
}

void GatewayPool::UpdateLinks() const {
  links_.clear();
  const std::map<std::string, WorkerList> sites = GroupCandidates();
  const std::string& own_site = context_.options.site;
  if (!sites.contains(own_site)) return;
  for (auto& [site, local] : SelectGateways(own_site, sites)) {
    links_[site] = {std::move(local), SelectGateways(site, sites).at(own_site)};
  }
}

std::vector<WorkerName> GatewayPool::ListPath(const std::string& site,
                                              const WorkerName& producer) const {
  if (site == context_.options.site) return {};
  if (std::exchange(membership_version_, membership_.GetVersion()) != membership_.GetVersion()) {
    UpdateLinks();
  }
  const Ends* ends = FindOrNull(links_, site);
  if (ends == nullptr) return {};
  const size_t index = HashName(producer) % ends->local.size();
  return {ends->local[index], ends->remote[index]};
}

}  // namespace farpipe
