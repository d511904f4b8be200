#include "planner/step_estimate.h"

#include <algorithm>

#include "planner/step_model.h"
#include "protocol/network_thread_count.h"
#include "protocol/scheduling/cluster_model.h"
#include "protocol/scheduling/relay_sites.h"
#include "simulation/payload_shares.h"
#include "store/retention_policy.h"

namespace farpipe {
namespace {

std::vector<StageTraffic> ListTraffic(const RunDefinition& definition,
                                      const std::vector<StageProfile>& profiles) {
  const double sum_bits = EstimateSumBitsPerValue(
      definition.optimizer.gradient_bits, std::max(definition.training.microbatches / 2, 1), true);
  std::vector<StageTraffic> traffic;
  traffic.reserve(profiles.size());
  for (const StageProfile& profile : profiles) {
    traffic.push_back(
        {profile.boundary.activation_bytes, profile.summed_value_count * sum_bits / 8});
  }
  return traffic;
}

// `workers` is sorted by site.
StepModel CreateModel(const Config& config, const std::vector<WorkerConfig>& workers,
                      const std::vector<StageProfile>& profiles, const Hardware& hardware,
                      double lan_bytes_per_second) {
  const MemoryModel& memory = hardware.worker_memory;
  StepModel model{CreateClusterModel(config.definition, config.runtime),
                  ListTraffic(config.definition, profiles), GetLinkProperties(config.cluster.links),
                  config.definition.training.GetMaxDelay() == 0};
  ClusterModel& cluster = model.cluster;
  for (size_t stage = 0; stage < profiles.size(); ++stage) {
    const StageCost& cost = profiles[stage].tasks;
    cluster.stages[stage].microbatch_work =
        cost.forward_seconds + cost.backward_seconds + cost.weight_gradient_seconds;
    cluster.stages[stage].update_work = cost.update_seconds;
  }
  for (const WorkerConfig& worker : workers) {
    cluster.workers.push_back({worker.site, worker.speed * worker.threads});
    if (worker.stage != kNoHomeStage) cluster.workers.back().home_stage = worker.stage;
    if (const auto entry = memory.find(worker.name); entry != memory.end()) {
      cluster.workers.back().max_stage_count = entry->second.max_stage_count;
    }
  }
  PlanDetours(SelectListedLinks(config.cluster.links, hardware),
              ScaleThresholds().min_direct_mbit_per_second, cluster);
  for (const SiteRange& source : ListSites(cluster)) {
    for (const SiteRange& destination : ListSites(cluster)) {
      if (source.name == destination.name) continue;
      model.links.try_emplace({source.name, destination.name},
                              LinkProperties{.bytes_per_second = lan_bytes_per_second});
    }
  }
  return model;
}

// A stage with one replica has its second copy stored by the nearest other worker.
void AddSaves(const StepModel& step_model, const Hosting& hosting,
              const std::vector<StageProfile>& profiles, double commit_interval,
              const Hardware& hardware, StepEstimate& estimate) {
  const ClusterModel& cluster = step_model.cluster;
  std::vector<std::vector<size_t>> hosts(profiles.size());
  std::vector<double> written_bytes(hosting.size());
  for (size_t worker = 0; worker < hosting.size(); ++worker) {
    for (const int stage : hosting[worker]) {
      hosts[stage].push_back(worker);
      written_bytes[worker] += profiles[stage].state_bytes / commit_interval;
    }
  }
  for (size_t stage = 0; stage < hosts.size(); ++stage) {
    if (hosts[stage].size() > 1 || hosting.size() == 1) continue;
    const size_t host = hosts[stage].front();
    const std::string& site = cluster.workers[host].site;
    const auto get_rank = [&](size_t worker) {
      const WorkerModel& model = cluster.workers[worker];
      return std::tuple(worker == host, model.site != site,
                        std::abs(model.home_stage.value_or(0) - static_cast<int>(stage)));
    };
    size_t target = 0;
    for (size_t worker = 1; worker < hosting.size(); ++worker) {
      if (get_rank(worker) < get_rank(target)) target = worker;
    }
    written_bytes[target] += profiles[stage].state_bytes / commit_interval;
    const auto link = step_model.links.find({site, cluster.workers[target].site});
    if (link == step_model.links.end()) continue;
    const double bytes = estimate.link_bytes[link->first] +=
        profiles[stage].state_bytes / commit_interval;
    estimate.seconds = std::max(estimate.seconds, bytes / link->second.bytes_per_second);
  }
  for (const double bytes : written_bytes) {
    estimate.disk_bytes += bytes;
    estimate.seconds =
        std::max(estimate.seconds, bytes * 1e-6 / hardware.disk_megabytes_per_second);
  }
}

// The part of a worker's CPU time for payloads that its busiest thread takes.
double ComputeSerialShare(const WorkerConfig& worker, double peer_count) {
  const double thread_count = CountNetworkThreads(worker.threads);
  if (thread_count == 0) return 1;
  return std::max(simulation::kEventLoopPayloadShare,
                  simulation::kNetworkThreadPayloadShare / std::min(peer_count, thread_count));
}

// The replicas of a stage in one site each send and receive nearly two sums.
double ComputeSiteExchangeSeconds(const StepModel& model, const ModeledStep& step,
                                  const std::vector<WorkerConfig>& workers,
                                  const Hardware& hardware) {
  double max_seconds = 0;
  for (size_t stage = 0; stage < step.counts.size(); ++stage) {
    std::map<std::string, double> replica_counts;
    for (size_t worker = 0; worker < workers.size(); ++worker) {
      if (step.counts[stage][worker] > 0) ++replica_counts[workers[worker].site];
    }
    for (size_t worker = 0; worker < workers.size(); ++worker) {
      const double count = replica_counts[workers[worker].site];
      if (step.counts[stage][worker] == 0 || count < 2) continue;
      const double seconds_per_byte = std::max(8e-6 / hardware.lan_mbit_per_second,
                                               2e-9 * hardware.network_cpu_ms_per_megabyte *
                                                   ComputeSerialShare(workers[worker], count - 1));
      max_seconds = std::max(
          max_seconds, 2 * (count - 1) / count * model.traffic[stage].sum_bytes * seconds_per_byte);
    }
  }
  return max_seconds;
}

}  // namespace

StepEstimate EstimateStep(const Config& config, const std::vector<StageProfile>& profiles,
                          const Hardware& hardware) {
  std::vector<WorkerConfig> workers = config.cluster.workers;
  std::sort(workers.begin(), workers.end(), [](const auto& left, const auto& right) {
    return std::tie(left.site, left.stage, left.name) <
           std::tie(right.site, right.stage, right.name);
  });
  const double lan_bytes_per_second = hardware.lan_mbit_per_second * 1e6 / 8;
  const StepModel model = CreateModel(config, workers, profiles, hardware, lan_bytes_per_second);
  const ModeledStep step = ModelStep(model, config.runtime.rebalance_delay_ms > 0);
  const Hosting& hosting = step.hosting;
  StepEstimate estimate{step.seconds, step.link_bytes};
  estimate.site_exchange_seconds = ComputeSiteExchangeSeconds(model, step, workers, hardware);
  estimate.seconds = model.is_synchronous ? step.seconds + estimate.site_exchange_seconds
                                          : std::max(step.seconds, estimate.site_exchange_seconds);
  AddSaves(
      model, hosting, profiles,
      static_cast<double>(CreateRetentionPolicy(config.runtime, config.definition).commit_every),
      hardware, estimate);
  // A worker's network interface sends its messages in both directions, and its sums.
  for (size_t worker = 0; worker < workers.size() && workers.size() > 1; ++worker) {
    double bytes = 0;
    for (const int stage : hosting[worker]) {
      const double gradient_bytes = stage > 0 ? model.traffic[stage - 1].message_bytes : 0;
      bytes += step.counts[stage][worker] * (model.traffic[stage].message_bytes + gradient_bytes) +
               model.traffic[stage].sum_bytes;
    }
    estimate.seconds = std::max(estimate.seconds, bytes / lan_bytes_per_second);
  }
  std::set<std::map<std::string, int>> distinct_shares;
  for (const std::vector<int>& counts : step.counts) {
    std::map<std::string, int> shares;
    for (size_t worker = 0; worker < workers.size(); ++worker) {
      if (counts[worker] > 0) shares[workers[worker].site] += counts[worker];
    }
    distinct_shares.insert(std::move(shares));
  }
  if (distinct_shares.size() == 1) estimate.site_shares = *distinct_shares.begin();
  for (size_t worker = 0; worker < workers.size(); ++worker) {
    estimate.hosted_stages[workers[worker].name] = hosting[worker];
    if (IsRelaySite(model.cluster, workers[worker].site)) {
      estimate.relay_workers.push_back(workers[worker].name);
    }
  }
  return estimate;
}

}  // namespace farpipe
