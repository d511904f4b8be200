#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "protocol/scheduling/solver.h"

namespace farpipe {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr int kBisectionCount = 14;
constexpr int kWeightIterationCount = 6;
// Other shares of the sites must shorten the step to this part, because the change costs new
// sessions.
constexpr double kSiteChangeThreshold = 0.87;
// A site becomes a standby only if that shortens the step to this part, because measured
// throughputs err on the low side.
constexpr double kStandbyThreshold = 0.8;
// Standby sites of small stages form no ring, so they save less traffic.
constexpr double kSmallStageStandbyThreshold = 0.4;
// Any gain suffices if the remaining workers are busy for less than this part of the step.
constexpr double kIdleComputePart = 0.25;
// Weight gradients and updates fill the rest of a microbatch's round trip (journal/solver.md).
constexpr double kExposedRoundTripPart = 0.3;

using Counts = std::vector<std::vector<int>>;  // By stage, then by worker or by site.
using SiteMatrix = std::vector<std::vector<double>>;

struct Prediction {
  double step_seconds = kInfinity;
  std::vector<double> site_seconds;  // For which its busiest worker or link is busy.
  SiteMatrix link_bytes;
  double compute_seconds = 0;
};

class Allocator {
 public:
  Allocator(const ClusterModel& cluster, const Hosting& hosting);

  Prediction Predict(const Counts& counts) const;
  // Adjusts `weights`, the sites' parts of the stages that several of them host, until the sites
  // are equally busy. A weight of 0 marks a standby site and stays.
  Allocation BalanceSites(std::vector<double>& weights) const;
  std::vector<double> CreateWeights() const;
  // The step is infinite if a site cannot compute its share.
  Allocation KeepSiteShares(const SiteShares& shares) const;

  bool HasOnlySmallStages() const {
    return *std::max_element(host_counts_.begin(), host_counts_.end()) <=
           cluster_.max_small_stage_replicas;
  }

 private:
  double GetAuditCount(size_t stage) const {
    return host_counts_[stage] > 1 ? cluster_.audits_per_step : 0;
  }
  double GetMicrobatchSeconds(size_t stage, size_t worker) const {
    return cluster_.stages[stage].microbatch_work / cluster_.workers[worker].speed;
  }
  Allocation Allocate(const Counts& quotas, std::vector<double>& site_seconds) const;
  Counts ComputeQuotas(const std::vector<double>& weights, bool follows_capacity) const;
  bool FitSite(size_t site, const Counts& quotas, double deadline_seconds, Counts& counts) const;
  void PackSite(size_t site, const Counts& quotas, Counts& counts) const;
  // Adds the messages of each boundary to `bytes`, and returns a microbatch's mean time on links.
  double AddMessageBytes(const Counts& quotas, SiteMatrix& bytes) const;

  const ClusterModel& cluster_;
  const Hosting& hosting_;
  std::vector<SiteRange> sites_;
  std::vector<std::vector<LinkModel>> links_;
  // By site and stage: the hosts, from the one whose last stage is earliest, then the fastest.
  std::vector<std::vector<std::vector<size_t>>> hosts_;
  std::vector<int> host_counts_;
  std::vector<double> update_seconds_;  // Of all of a worker's stages.
};

Allocator::Allocator(const ClusterModel& cluster, const Hosting& hosting)
    : cluster_(cluster),
      hosting_(hosting),
      sites_(ListSites(cluster)),
      host_counts_(cluster.stages.size()),
      update_seconds_(cluster.workers.size()) {
  const auto get_rank = [&](size_t worker) {
    return std::tuple(*hosting[worker].rbegin(), -cluster.workers[worker].speed, worker);
  };
  for (const SiteRange& site : sites_) {
    auto& site_hosts = hosts_.emplace_back(cluster.stages.size());
    for (size_t worker = site.begin; worker < site.end; ++worker) {
      for (const int stage : hosting[worker]) {
        site_hosts[stage].push_back(worker);
        ++host_counts_[stage];
        update_seconds_[worker] +=
            cluster.stages[stage].update_work / cluster.workers[worker].speed;
      }
    }
    for (std::vector<size_t>& hosts : site_hosts) {
      std::sort(hosts.begin(), hosts.end(),
                [&](size_t left, size_t right) { return get_rank(left) < get_rank(right); });
    }
    std::vector<LinkModel>& site_links = links_.emplace_back();
    for (const SiteRange& destination : sites_) {
      const auto link = cluster.links.find({site.name, destination.name});
      site_links.push_back(link != cluster.links.end() ? link->second : LinkModel());
    }
  }
}

// Stages with the same sites and weights split alike, so their messages cross no link. Following
// each stage's own capacity uses the workers better where a site cannot balance its stages.
Counts Allocator::ComputeQuotas(const std::vector<double>& weights, bool follows_capacity) const {
  Counts quotas;
  for (size_t stage = 0; stage < cluster_.stages.size(); ++stage) {
    std::vector<double> capacities(sites_.size());
    std::vector<double> parts(sites_.size());
    for (size_t site = 0; site < sites_.size(); ++site) {
      double site_capacity = 0;
      for (size_t worker = sites_[site].begin; worker < sites_[site].end; ++worker) {
        const double speed = cluster_.workers[worker].speed;
        site_capacity += speed;
        if (hosting_[worker].contains(static_cast<int>(stage))) {
          capacities[site] += speed / static_cast<double>(hosting_[worker].size());
        }
      }
      if (capacities[site] == 0) continue;
      parts[site] = weights[site] * (follows_capacity ? capacities[site] / site_capacity : 1);
    }
    if (*std::max_element(parts.begin(), parts.end()) == 0) parts = capacities;
    std::partial_sum(parts.begin(), parts.end(), parts.begin());
    int assigned_count = 0;
    std::vector<int>& stage_quotas = quotas.emplace_back();
    for (const double part : parts) {
      const auto end =
          static_cast<int>(std::lround(cluster_.microbatch_count * part / parts.back()));
      stage_quotas.push_back(end - std::exchange(assigned_count, end));
    }
  }
  return quotas;
}

// Earliest deadline first along the stages, which is optimal if each worker's stages are
// consecutive. It also uses the fewest replicas, each of which costs an audit and a sum.
bool Allocator::FitSite(size_t site, const Counts& quotas, double deadline_seconds,
                        Counts& counts) const {
  const size_t begin = sites_[site].begin;
  std::vector<double> busy_seconds(
      update_seconds_.begin() + static_cast<ptrdiff_t>(begin),
      update_seconds_.begin() + static_cast<ptrdiff_t>(sites_[site].end));
  for (size_t stage = 0; stage < quotas.size(); ++stage) {
    int remaining_count = quotas[stage][site];
    for (const size_t worker : hosts_[site][stage]) {
      const double seconds = GetMicrobatchSeconds(stage, worker);
      double& busy = busy_seconds[worker - begin];
      const double capacity = (deadline_seconds - busy) / seconds - GetAuditCount(stage);
      const auto count = static_cast<int>(std::clamp<double>(capacity, 0, remaining_count));
      counts[stage][worker] = count;
      if (count > 0) busy += (count + GetAuditCount(stage)) * seconds;
      remaining_count -= count;
    }
    if (remaining_count > 0) return false;
  }
  return true;
}

void Allocator::PackSite(size_t site, const Counts& quotas, Counts& counts) const {
  double work = 0;
  double speed = 0;
  for (size_t stage = 0; stage < quotas.size(); ++stage) {
    work += quotas[stage][site] * cluster_.stages[stage].microbatch_work;
  }
  for (size_t worker = sites_[site].begin; worker < sites_[site].end; ++worker) {
    speed += cluster_.workers[worker].speed;
  }
  double lower_seconds = std::max(work / speed, std::numeric_limits<double>::min());
  double upper_seconds = lower_seconds;
  while (!FitSite(site, quotas, upper_seconds, counts)) {
    lower_seconds = std::exchange(upper_seconds, 2 * upper_seconds);
  }
  for (int round = 0; round < kBisectionCount; ++round) {
    const double seconds = (lower_seconds + upper_seconds) / 2;
    (FitSite(site, quotas, seconds, counts) ? upper_seconds : lower_seconds) = seconds;
  }
  FitSite(site, quotas, upper_seconds, counts);
}

// Each stage gives the sites consecutive ranges of one order of the microbatches.
double Allocator::AddMessageBytes(const Counts& quotas, SiteMatrix& bytes) const {
  double seconds = 0;
  for (size_t stage = 0; stage + 1 < quotas.size(); ++stage) {
    const double message_bytes = cluster_.stages[stage].message_bytes;
    std::vector<int> unsent = quotas[stage];
    std::vector<int> unreceived = quotas[stage + 1];
    for (size_t from = 0, to = 0; from < sites_.size() && to < sites_.size();) {
      const int count = std::min(unsent[from], unreceived[to]);
      if (from != to) {
        for (const auto& [source, destination] : {std::pair(from, to), std::pair(to, from)}) {
          const LinkModel& link = links_[source][destination];
          bytes[source][destination] += count * message_bytes;
          seconds += count * (link.delay_seconds + message_bytes / link.bytes_per_second);
        }
      }
      if ((unsent[from] -= count) == 0) ++from;
      if ((unreceived[to] -= count) == 0) ++to;
    }
  }
  return seconds / cluster_.microbatch_count;
}

Prediction Allocator::Predict(const Counts& counts) const {
  const size_t site_count = sites_.size();
  Prediction prediction{.site_seconds = std::vector<double>(site_count)};
  Counts quotas(counts.size(), std::vector<int>(site_count));
  std::vector<double> busy_seconds = update_seconds_;
  SiteMatrix bytes(site_count, std::vector<double>(site_count));
  SiteMatrix exchange_bytes = bytes;
  double round_trip_seconds = 0;
  double compute_seconds = 0;
  for (size_t stage = 0; stage < counts.size(); ++stage) {
    std::vector<int>& quota = quotas[stage];
    for (size_t site = 0; site < site_count; ++site) {
      for (const size_t worker : hosts_[site][stage]) {
        const int count = counts[stage][worker];
        if (count == 0) continue;
        const double seconds = GetMicrobatchSeconds(stage, worker);
        quota[site] += count;
        busy_seconds[worker] += (count + GetAuditCount(stage)) * seconds;
        round_trip_seconds += seconds * count / cluster_.microbatch_count;
        prediction.site_seconds[site] =
            std::max(prediction.site_seconds[site], busy_seconds[worker]);
        compute_seconds = std::max(compute_seconds, busy_seconds[worker]);
      }
    }
    if (std::accumulate(quota.begin(), quota.end(), 0) != cluster_.microbatch_count) return {};
    const auto computing_count = static_cast<double>(site_count) -
                                 static_cast<double>(std::count(quota.begin(), quota.end(), 0));
    // The standby sites of a large stage pass the total on to each other.
    const double hosting_count = static_cast<double>(std::count_if(
        hosts_.begin(), hosts_.end(), [&](const auto& hosts) { return !hosts[stage].empty(); }));
    const double sender_count =
        computing_count * (host_counts_[stage] > cluster_.max_small_stage_replicas
                               ? std::max(hosting_count - computing_count, 1.0)
                               : 1);
    for (size_t from = 0; from < site_count; ++from) {
      for (size_t to = 0; to < site_count; ++to) {
        if (from == to || quota[from] == 0 || hosts_[to][stage].empty()) continue;
        const double sum_bytes = cluster_.stages[stage].sum_bytes;
        bytes[from][to] += quota[to] > 0 ? sum_bytes : sum_bytes / sender_count;
        if (quota[to] > 0) exchange_bytes[from][to] += sum_bytes;
      }
    }
  }
  const SiteMatrix sum_bytes = bytes;
  round_trip_seconds += AddMessageBytes(quotas, bytes);
  double link_seconds = 0;
  double message_seconds = 0;
  double exchange_seconds = 0;
  for (size_t from = 0; from < site_count; ++from) {
    for (size_t to = 0; to < site_count; ++to) {
      const LinkModel& link = links_[from][to];
      const double seconds = bytes[from][to] / link.bytes_per_second;
      link_seconds = std::max(link_seconds, seconds);
      // A smaller share shortens a site's messages, but not its sums.
      const double site_seconds = seconds - sum_bytes[from][to] / link.bytes_per_second;
      message_seconds = std::max(message_seconds, site_seconds);
      for (const size_t site : {from, to}) {
        prediction.site_seconds[site] = std::max(prediction.site_seconds[site], site_seconds);
      }
      if (exchange_bytes[from][to] == 0) continue;
      exchange_seconds = std::max(
          exchange_seconds, link.delay_seconds + exchange_bytes[from][to] / link.bytes_per_second);
    }
  }
  prediction.link_bytes = std::move(bytes);
  prediction.compute_seconds = compute_seconds;
  // A link cannot do other work while the pipeline fills and drains.
  const double pipeline_seconds =
      std::max(
          compute_seconds + (counts.size() > 1 ? kExposedRoundTripPart : 0) * round_trip_seconds,
          message_seconds + round_trip_seconds) +
      exchange_seconds;
  prediction.step_seconds = std::max(
      link_seconds,
      cluster_.is_synchronous ? pipeline_seconds : std::max(compute_seconds, pipeline_seconds / 2));
  return prediction;
}

std::vector<double> Allocator::CreateWeights() const {
  std::vector<double> weights;
  for (const SiteRange& site : sites_) {
    double& weight = weights.emplace_back();
    for (size_t worker = site.begin; worker < site.end; ++worker) {
      if (!hosting_[worker].empty()) {
        weight += cluster_.workers[worker].speed;
      }
    }
  }
  return weights;
}

Allocation Allocator::Allocate(const Counts& quotas, std::vector<double>& site_seconds) const {
  Allocation allocation{Counts(quotas.size(), std::vector<int>(cluster_.workers.size()))};
  for (size_t site = 0; site < sites_.size(); ++site) {
    PackSite(site, quotas, allocation.microbatch_counts);
    for (const std::vector<int>& quota : quotas) {
      allocation.site_shares[sites_[site].name].push_back(quota[site]);
    }
  }
  Prediction prediction = Predict(allocation.microbatch_counts);
  allocation.step_seconds = prediction.step_seconds;
  allocation.compute_seconds = prediction.compute_seconds;
  site_seconds = std::move(prediction.site_seconds);
  for (size_t from = 0; from < prediction.link_bytes.size(); ++from) {
    for (size_t to = 0; to < sites_.size(); ++to) {
      const double bytes = prediction.link_bytes[from][to];
      if (bytes > 0) allocation.link_bytes[{sites_[from].name, sites_[to].name}] = bytes;
    }
  }
  return allocation;
}

Allocation Allocator::KeepSiteShares(const SiteShares& shares) const {
  Counts quotas(cluster_.stages.size(), std::vector<int>(sites_.size()));
  for (size_t site = 0; site < sites_.size(); ++site) {
    const auto share = shares.find(sites_[site].name);
    for (size_t stage = 0; share != shares.end() && stage < quotas.size(); ++stage) {
      if (!hosts_[site][stage].empty()) quotas[stage][site] = share->second.at(stage);
    }
  }
  std::vector<double> site_seconds;
  return Allocate(quotas, site_seconds);
}

Allocation Allocator::BalanceSites(std::vector<double>& weights) const {
  Allocation best;
  const std::vector<double> initial_weights = weights;
  Counts previous_quotas;
  for (const bool follows_capacity : {false, true}) {
    std::vector<double> candidate = initial_weights;
    for (int round = 0; round < kWeightIterationCount; ++round) {
      const Counts quotas = ComputeQuotas(candidate, follows_capacity);
      if (std::exchange(previous_quotas, quotas) == quotas) break;
      std::vector<double> site_seconds;
      Allocation allocation = Allocate(quotas, site_seconds);
      const double seconds = allocation.step_seconds;
      if (seconds < best.step_seconds) {
        best = std::move(allocation);
        weights = candidate;
      }
      for (size_t site = 0; site < site_seconds.size(); ++site) {
        candidate[site] *= seconds / std::max(site_seconds[site], seconds / 4);
      }
    }
  }
  return best;
}

}  // namespace

std::vector<SiteRange> ListSites(const ClusterModel& cluster) {
  std::vector<SiteRange> sites;
  for (size_t worker = 0; worker < cluster.workers.size(); ++worker) {
    const std::string& site = cluster.workers[worker].site;
    if (sites.empty() || sites.back().name != site) sites.push_back({site, worker});
    sites.back().end = worker + 1;
  }
  return sites;
}

double PredictStepSeconds(const ClusterModel& cluster, const Hosting& hosting,
                          const std::vector<std::vector<int>>& microbatch_counts) {
  return Allocator(cluster, hosting).Predict(microbatch_counts).step_seconds;
}

Allocation AllocateWithinSites(const ClusterModel& cluster, const Hosting& hosting,
                               const SiteShares& site_shares) {
  return Allocator(cluster, hosting).KeepSiteShares(site_shares);
}

// One site after another becomes a standby, from the one that balancing gives the least work.
Allocation AllocateMicrobatches(const ClusterModel& cluster, const Hosting& hosting,
                                const SiteShares& previous_shares) {
  const Allocator allocator(cluster, hosting);
  const Allocation kept = allocator.KeepSiteShares(previous_shares);
  std::vector<double> weights = allocator.CreateWeights();
  Allocation best = allocator.BalanceSites(weights);
  const double max_standby_seconds =
      (allocator.HasOnlySmallStages() ? kSmallStageStandbyThreshold : kStandbyThreshold) *
      best.step_seconds;
  const auto justifies_standby = [&](const Allocation& allocation, double max_seconds) {
    return allocation.step_seconds < max_seconds ||
           allocation.compute_seconds < kIdleComputePart * allocation.step_seconds;
  };
  while (std::count(weights.begin(), weights.end(), 0.0) + 1 < std::ssize(weights)) {
    *std::min_element(weights.begin(), weights.end(), [](double left, double right) {
      return std::pair(left == 0, left) < std::pair(right == 0, right);
    }) = 0;
    Allocation candidate = allocator.BalanceSites(weights);
    if (justifies_standby(candidate, max_standby_seconds) &&
        candidate.step_seconds < best.step_seconds) {
      best = std::move(candidate);
    }
  }
  // A site that joined late must not stay a standby merely because the shares are kept.
  if (CountComputingSites(best.site_shares) > CountComputingSites(kept.site_shares) &&
      !justifies_standby(kept, max_standby_seconds / kSiteChangeThreshold)) {
    return best;
  }
  return best.step_seconds < kSiteChangeThreshold * kept.step_seconds ? best : kept;
}

int CountComputingSites(const SiteShares& site_shares) {
  return static_cast<int>(
      std::count_if(site_shares.begin(), site_shares.end(), [](const auto& entry) {
        return std::accumulate(entry.second.begin(), entry.second.end(), 0) > 0;
      }));
}

}  // namespace farpipe
