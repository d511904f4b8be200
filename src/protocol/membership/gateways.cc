#include "protocol/membership/gateways.h"

#include <algorithm>
#include <tuple>

#include "base/digest.h"
#include "base/random.h"

namespace farpipe {
namespace {

constexpr size_t kCandidateCount = 2;
constexpr float kMinRelativeSpeed = 0.5;

struct Candidate {
  const WorkerName* name;
  uint64_t hash;
  bool is_fast;
};

// Returns the first candidates of `workers` for their link to `other_site`, the best first.
std::vector<WorkerName> SelectCandidates(std::vector<Candidate> workers,
                                         const std::string& other_site) {
  const RandomStream ranks{ComputeDigest(AsBytes(other_site)).low};
  for (Candidate& worker : workers) worker.hash = ranks.GetBits(worker.hash);
  const size_t count = std::min(kCandidateCount, workers.size());
  std::partial_sort(workers.begin(), workers.begin() + static_cast<ptrdiff_t>(count), workers.end(),
                    [](const auto& left, const auto& right) {
                      return std::tie(left.is_fast, left.hash) >
                             std::tie(right.is_fast, right.hash);
                    });
  std::vector<WorkerName> names;
  for (size_t index = 0; index < count; ++index) names.push_back(*workers[index].name);
  return names;
}

}  // namespace

bool IsFastGateway(const WorkerInfo& worker) {
  return !worker.IsSlow() && worker.relative_speed >= kMinRelativeSpeed;
}

Gateways::Gateways(const WorkerInfo& own_record, const std::vector<const WorkerInfo*>& reachable) {
  std::map<std::string, std::vector<Candidate>> sites;
  for (const WorkerInfo* worker : reachable) {
    sites[worker->site].push_back(
        {&worker->name, ComputeDigest(AsBytes(worker->name)).low, IsFastGateway(*worker)});
  }
  const auto own_site = sites.extract(own_record.site);
  if (!own_site) return;
  for (const auto& [site, workers] : sites) {
    const std::vector<WorkerName> local = SelectCandidates(own_site.mapped(), site);
    const std::vector<WorkerName> remote = SelectCandidates(workers, own_record.site);
    paths_[site] = {local.front(), remote.front()};
    if (std::count(local.begin(), local.end(), own_record.name) > 0) {
      peers_.insert(remote.begin(), remote.end());
    }
  }
}

std::vector<WorkerName> Gateways::ListPath(const std::string& site) const {
  const auto path = paths_.find(site);
  return path != paths_.end() ? path->second : std::vector<WorkerName>();
}

}  // namespace farpipe
