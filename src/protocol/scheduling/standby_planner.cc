#include "protocol/scheduling/standby_planner.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "base/median.h"
#include "protocol/scheduling/auditor_hosting.h"
#include "protocol/scheduling/cluster_model.h"
#include "protocol/scheduling/relay_sites.h"
#include "stage/stage_context.h"
#include "stage/update_costs.h"

namespace farpipe {
namespace {

// The part of a step for which a link may be busy with a new standby, and with one that exists.
constexpr double kMaxLinkUtilization = 0.8;
constexpr double kMaxKeptLinkUtilization = 0.95;
// Activations and sums come in bursts, which the step waits for, so they count this many times.
constexpr double kBurstFactor = 1.5;
// A standby's totals halve the rate of the bursts that they meet. This bounds that delay, as a part
// of the step; twice that for a standby that exists. Most of it is hidden behind tasks.
constexpr double kMaxBurstDelay = 0.07;
// An update may take this part of a step, or else the worker must be idle for half of the step.
constexpr double kMaxUpdateShare = 0.1;
// An update of at least four segments runs in the worker's short idle periods, and delays no task.
// A large stage of a stored run has one segment. Its commit interval shows it, and the replay that
// it would need without a standby is worth that delay.
constexpr double kMaxLargeUpdateShare = 0.25;
constexpr int64_t kMinLargeCommitInterval = 4;
constexpr int64_t kMaxLargeCommitInterval = 16;
constexpr double kMinMoveSpeedRatio = 2.5;
// The first steps of a run are slow, so until this step the estimate bounds the measured time.
constexpr Step kFirstTrustedStep(8);
constexpr double kMaxStepToEstimateRatio = 1.5;
constexpr double kMaxLatencySeconds = 0.3;
// Mirrors may lengthen the step by this part, which is all that they get of a link that is full.
constexpr double kMinMirrorUtilization = 0.02;
constexpr double kMaxMirrorIntervalSteps = 1e6;
// A site keeps this many more standbys than its quota, so that the noise of speeds moves none.
constexpr double kQuotaTolerance = 1.25;
// A new standby's state would delay the first steps after a takeover, and a site that returns.
constexpr int kSettlingStepCount = 2;
constexpr int kMaxFetchStepCount = 32;
constexpr int64_t kMinRetryIntervalSteps = 64;
constexpr int64_t kMaxRetryIntervalSteps = 4096;
// A link is measured only while it is the bottleneck, so its recovery would go unnoticed.
constexpr int64_t kMeasurementLifetimeSteps = 256;

}  // namespace

std::vector<StageBytes> EstimateStageBytes(const NodeOptions& options) {
  const RunDefinition& definition = *options.definition;
  const CompressionLayout layout =
      ResolveCompression(definition.compression, definition.GetPipelineShape());
  const double microbatch_count = definition.training.microbatches;
  const double term_bits = definition.optimizer.gradient_bits;
  std::vector<StageBytes> stages(definition.GetStageCount());
  for (size_t stage = 0; stage < stages.size(); ++stage) {
    const auto value_count =
        static_cast<double>(CountParameters(definition, Stage(static_cast<int>(stage))));
    const double term_bytes = options.sum_sizes_bytes.empty() ? value_count * term_bits / 8
                                                              : options.sum_sizes_bytes[stage];
    stages[stage].total_bytes = term_bytes * (1 + std::log2(microbatch_count) / 1.5 / term_bits);
    stages[stage].state_bytes = options.state_sizes_bytes.empty()
                                    ? value_count * kStateBytesPerParameter
                                    : options.state_sizes_bytes[stage];
    if (stage == layout.boundaries.size()) continue;
    stages[stage].activation_bytes =
        microbatch_count * static_cast<double>(layout.boundaries[stage].forward.message_size_bytes);
  }
  return stages;
}

struct StandbyPlanner::Round {
  const ClusterModel& cluster;
  const Workers& workers;
  Step agreed_step;
  StageSites sites;
  Hosting previous;
  Hosting standbys = Hosting(previous.size());
  std::map<int, std::string> standby_sites;
  std::vector<double> worker_seconds = std::vector<double>(previous.size());
  std::map<Link, double> burst_seconds;  // Of activations, gradients and sums.
  std::map<Link, double> link_seconds;   // With the standbys so far. See kBurstFactor.
  double step_seconds = 0;
};

std::set<int> StandbyPlanner::ListStages(const WorkerInfo& worker) const {
  const std::set<int>* ordered = FindOrNull(orders_, worker.incarnation);
  std::set<int> stages = ordered != nullptr ? *ordered : std::set<int>();
  // A standby that is being dismissed is still the best host of a stage that has no replica.
  for (const Stage stage : worker.standby_stages) {
    if (ordered == nullptr || membership_.ListReplicas(stage).empty()) stages.insert(stage.value());
  }
  return stages;
}

void StandbyPlanner::RecordOverrun(const std::string& source_site, const WorkerInfo& standby,
                                   Step agreed_step) {
  LinkRecord& record = links_[{source_site, standby.site}];
  if (agreed_step < record.retry_step) return;
  record.retry_interval_steps =
      std::clamp(2 * record.retry_interval_steps, kMinRetryIntervalSteps, kMaxRetryIntervalSteps);
  record.retry_step = agreed_step + record.retry_interval_steps;
}

void StandbyPlanner::UpdateLinkRecords(const ClusterModel& cluster, Step agreed_step) {
  const std::vector<SiteRange> sites = ListSites(cluster);
  for (const SiteRange& source : sites) {
    for (const SiteRange& destination : sites) {
      LinkRecord& record = links_[{source.name, destination.name}];
      if (const auto throughput = membership_.FindLinkThroughput(source.name, destination.name)) {
        record.bytes_per_second = throughput;
        record.measurement_step = agreed_step;
      } else if (agreed_step > record.measurement_step + kMeasurementLifetimeSteps) {
        record.bytes_per_second.reset();
      }
    }
  }
}

// A link that is neither configured nor measured has the least rate of a link without gateways.
double StandbyPlanner::GetBytesPerSecond(const Link& link) const {
  const NodeOptions& options = context_.options;
  const std::optional<double> measured = links_.at(link).bytes_per_second;
  const LinkConfig* config = options.FindLink(link.first, link.second);
  const double nominal =
      1e6 / 8 *
      (config != nullptr ? config->mbit_per_second : options.thresholds.min_direct_mbit_per_second);
  const double rate = measured.value_or(nominal);
  return std::max(config != nullptr ? std::min(rate, nominal) : rate, 1e-3);
}

double StandbyPlanner::GetMaxUpdateShare(int stage) const {
  const int64_t commit_every = context_.retention.commit_every;
  const bool is_large =
      HasManySegments(*context_.options.definition, Stage(stage)) ||
      (commit_every >= kMinLargeCommitInterval && commit_every <= kMaxLargeCommitInterval);
  return is_large ? kMaxLargeUpdateShare : kMaxUpdateShare;
}

// In the first step, a standby computes its state. A later one fetches it in the link's spare time,
// which for a large state takes up to a commit interval. So a doubtful standby is better tried, and
// dropped once the step has been measured (journal/bug-A240-large-standbys.md).
bool StandbyPlanner::TriesStandbys() const {
  return HasManySegments(*context_.options.definition, Stage(0));
}

bool StandbyPlanner::IsSuspended(const Link& link, Step agreed_step) const {
  return agreed_step < links_.at(link).retry_step;
}

// A site's only worker sends each committed state across a link. A step that waits for those copies
// is no spare time for a standby: its saves would replace them, shorten the step, and overrun it.
double StandbyPlanner::EstimateCopySeconds(const Round& round) const {
  const std::vector<SiteRange> sites = ListSites(round.cluster);
  double max_seconds = 0;
  for (const SiteRange& site : sites) {
    if (site.end - site.begin > 1) continue;
    double size_bytes = 0;
    for (const int stage : round.workers.ordered[site.begin]) {
      if (round.sites[stage].size() == 1) size_bytes += bytes_[stage].state_bytes;
    }
    double max_rate = 0;
    for (const SiteRange& other : sites) {
      if (other.name != site.name)
        max_rate = std::max(max_rate, GetBytesPerSecond({site.name, other.name}));
    }
    max_seconds = std::max(
        max_seconds, size_bytes / max_rate / static_cast<double>(context_.retention.commit_every));
  }
  return max_seconds;
}

// The step's time is estimated too, so that standbys can begin with state 0, which is computed.
void StandbyPlanner::EstimateLoads(Round& round) const {
  const ClusterModel& cluster = round.cluster;
  const Hosting& hosting = round.workers.ordered;
  std::vector<double> speeds(cluster.stages.size());
  for (size_t worker = 0; worker < hosting.size(); ++worker) {
    for (const int stage : hosting[worker]) {
      speeds[stage] += cluster.workers[worker].speed / static_cast<double>(hosting[worker].size());
    }
  }
  for (size_t worker = 0; worker < hosting.size(); ++worker) {
    for (const int stage : hosting[worker]) {
      const StageWork& work = cluster.stages[stage];
      round.worker_seconds[worker] += cluster.microbatch_count * work.microbatch_work /
                                          speeds[stage] /
                                          static_cast<double>(hosting[worker].size()) +
                                      work.update_work / cluster.workers[worker].speed;
    }
  }
  const auto add_traffic = [&](int first, int second, double size_bytes) {
    const auto pair_count =
        static_cast<double>(round.sites[first].size() * round.sites[second].size());
    for (const std::string& source : round.sites[first]) {
      for (const std::string& destination : round.sites[second]) {
        if (source == destination) continue;
        for (const Link& link : {Link(source, destination), Link(destination, source)}) {
          // A detour is as busy as its link, which carries everything while the detour is lost.
          const double seconds = size_bytes / pair_count / GetBytesPerSecond(link);
          for (const LinkPart& hop : ListLinkParts(cluster, link.first, link.second)) {
            round.burst_seconds[hop.sites] += seconds;
          }
        }
      }
    }
  };
  for (int stage = 0; stage < std::ssize(round.sites); ++stage) {
    add_traffic(stage, stage, 2 * bytes_[stage].total_bytes);
    if (stage > 0 && round.sites[stage - 1] != round.sites[stage]) {
      add_traffic(stage - 1, stage, bytes_[stage - 1].activation_bytes);
    }
  }
  double estimate_seconds = ComputeLowerMedian(round.worker_seconds);
  for (const auto& [link, seconds] : round.burst_seconds) {
    estimate_seconds = std::max(estimate_seconds, seconds);
    round.link_seconds[link] = kBurstFactor * seconds;
  }
  round.step_seconds =
      std::max(std::chrono::duration<double>(context_.step_duration).count(), estimate_seconds);
  if (TriesStandbys() && context_.step_duration == Duration()) {
    round.step_seconds = kMaxStepToEstimateRatio * estimate_seconds;
  }
  if (round.agreed_step < kFirstTrustedStep || EstimateCopySeconds(round) > estimate_seconds) {
    round.step_seconds = std::min(round.step_seconds,
                                  kMaxStepToEstimateRatio * estimate_seconds + kMaxLatencySeconds);
  }
}

// A worker that hosts the stage has its state already.
std::optional<size_t> StandbyPlanner::FindWorker(const Round& round, int stage,
                                                 const std::string& site) const {
  std::optional<std::tuple<bool, bool, bool, size_t, double, size_t>> best_rank;
  for (size_t worker = 0; worker < round.standbys.size(); ++worker) {
    const WorkerInfo& record = *round.workers.records[worker];
    const size_t standby_count = round.standbys[worker].size();
    if (record.site != site ||
        !CanAddStage(record, round.workers.ordered[worker].size() + standby_count, Stage(stage))) {
      continue;
    }
    const double update_seconds =
        round.cluster.stages[stage].update_work / round.cluster.workers[worker].speed;
    const double seconds = round.worker_seconds[worker] + update_seconds;
    if (update_seconds > GetMaxUpdateShare(stage) * round.step_seconds &&
        2 * seconds > round.step_seconds) {
      continue;
    }
    const std::tuple rank(record.IsSlow(), !record.disk_error.empty(),
                          !round.workers.current[worker].contains(stage), standby_count, seconds,
                          worker);
    if (!best_rank || rank < *best_rank) best_rank = rank;
  }
  return best_rank ? std::optional(std::get<5>(*best_rank)) : std::nullopt;
}

bool StandbyPlanner::TryAddStandby(Round& round, int stage, size_t worker,
                                   double max_link_utilization) const {
  const Link link(*round.sites[stage].begin(), round.cluster.workers[worker].site);
  const double seconds =
      round.link_seconds[link] + bytes_[stage].total_bytes / GetBytesPerSecond(link);
  if (seconds > max_link_utilization * round.step_seconds || IsSuspended(link, round.agreed_step)) {
    return false;
  }
  const double burst_share = round.burst_seconds[link] / round.step_seconds;
  const double delay_seconds = burst_share * (seconds - kBurstFactor * round.burst_seconds[link]);
  const double tolerance = max_link_utilization > kMaxLinkUtilization ? 2 : 1;
  if (delay_seconds > tolerance * kMaxBurstDelay * round.step_seconds) return false;
  round.link_seconds[link] = seconds;
  round.standbys[worker].insert(stage);
  round.standby_sites[stage] = link.second;
  return true;
}

void StandbyPlanner::KeepStandbys(Round& round, const std::string& site,
                                  const std::vector<int>& stages) const {
  std::map<std::string, double> quotas =
      ComputeTakeoverQuotas(round.cluster, round.sites, stages, site);
  for (const int stage : stages) {
    for (size_t worker = 0; worker < round.previous.size(); ++worker) {
      const WorkerInfo& record = *round.workers.records[worker];
      if (!round.previous[worker].contains(stage) || record.site == site ||
          !CanAddStage(record, round.workers.ordered[worker].size() + round.standbys[worker].size(),
                       Stage(stage))) {
        continue;
      }
      // It is moved only if another site can take it.
      const auto has_room = [&](const auto& entry) {
        const Link link(site, entry.first);
        return entry.second >= 1 && FindWorker(round, stage, entry.first) &&
               !IsSuspended(link, round.agreed_step) &&
               round.link_seconds[link] + static_cast<double>(stages.size()) *
                                              bytes_[stage].total_bytes / GetBytesPerSecond(link) <=
                   kMaxLinkUtilization * round.step_seconds;
      };
      if (quotas.at(record.site) + kQuotaTolerance < 1 && round.agreed_step >= stable_step_ &&
          std::ranges::any_of(quotas, has_room)) {
        continue;
      }
      // It leaves a straggler for a worker of the same site, which gets the state from its disk.
      // A large state is rarely on that disk, and would have to cross the link.
      const auto get_speed = [&](size_t index) { return round.cluster.workers[index].speed; };
      size_t host = worker;
      if (!HasManySegments(*context_.options.definition, Stage(stage)) &&
          round.cluster.stages[stage].update_work >
              kMaxUpdateShare * round.step_seconds * get_speed(worker)) {
        const std::optional<size_t> other = FindWorker(round, stage, record.site);
        if (other && get_speed(*other) >= kMinMoveSpeedRatio * get_speed(worker)) host = *other;
      }
      if (!TryAddStandby(round, stage, host, kMaxKeptLinkUtilization)) continue;
      --quotas.at(record.site);
      break;
    }
  }
}

void StandbyPlanner::AddStandbys(Round& round, const std::string& site,
                                 const std::vector<int>& stages) const {
  std::map<std::string, double> quotas =
      ComputeTakeoverQuotas(round.cluster, round.sites, stages, site);
  const std::vector<std::string> targets = DivideAmongSurvivors(round.sites, stages, quotas);
  for (const int stage : stages) {
    if (const std::string* standby_site = FindOrNull(round.standby_sites, stage)) {
      --quotas.at(*standby_site);
    }
  }
  for (size_t index = 0; index < stages.size(); ++index) {
    const int stage = stages[index];
    if (round.standby_sites.contains(stage)) continue;
    std::vector<std::tuple<bool, bool, double, size_t>> candidates;
    for (const auto& [other_site, quota] : quotas) {
      const std::optional<size_t> worker = FindWorker(round, stage, other_site);
      if (!worker) continue;
      const bool has_state = round.workers.current[*worker].contains(stage);
      if (!has_state && round.agreed_step < stable_step_) continue;
      candidates.emplace_back(!has_state, other_site != targets[index] || quota <= 0, -quota,
                              *worker);
    }
    std::ranges::sort(candidates);
    for (const auto& candidate : candidates) {
      if (!TryAddStandby(round, stage, std::get<3>(candidate),
                         TriesStandbys() && round.agreed_step == Step(0) ? kMaxKeptLinkUtilization
                                                                         : kMaxLinkUtilization))
        continue;
      --quotas.at(round.standby_sites.at(stage));
      break;
    }
  }
}

// CopyPlanner chooses the targets, so all of the site's states may cross its busiest link.
int StandbyPlanner::ComputeMirrorInterval(Round& round, const std::string& site,
                                          const std::vector<int>& stages) const {
  double size_bytes = 0;
  for (const int stage : stages) {
    if (!round.standby_sites.contains(stage)) size_bytes += bytes_[stage].state_bytes;
  }
  double step_count = 0;
  for (const SiteRange& other : ListSites(round.cluster)) {
    if (other.name == site) continue;
    const Link link(site, other.name);
    const double busy_share = round.link_seconds[link] / round.step_seconds;
    const double burst_share = round.burst_seconds[link] / round.step_seconds;
    const double spare_share =
        IsSuspended(link, round.agreed_step)
            ? 0
            : std::min(kMaxLinkUtilization - busy_share,
                       kMinMirrorUtilization / std::max(burst_share, kMinMirrorUtilization));
    step_count = std::max(step_count, size_bytes / GetBytesPerSecond(link) / round.step_seconds /
                                          std::max(spare_share, kMinMirrorUtilization));
  }
  return static_cast<int>(std::ceil(std::min(step_count, kMaxMirrorIntervalSteps)));
}

void StandbyPlanner::ChargeUpdates(const Hosting& standbys, ClusterModel& cluster) const {
  const double step_seconds = std::chrono::duration<double>(context_.step_duration).count();
  if (step_seconds == 0) return;
  for (size_t worker = 0; worker < standbys.size(); ++worker) {
    double& speed = cluster.workers[worker].speed;
    for (const int stage : standbys[worker]) {
      speed = std::max(speed - cluster.stages[stage].update_work / step_seconds, speed / 2);
    }
  }
}

Hosting StandbyPlanner::ChooseStandbys(const ClusterModel& cluster, const Workers& workers,
                                       bool is_measured, Step agreed_step) {
  Hosting previous;
  for (const WorkerInfo* record : workers.records) previous.push_back(ListStages(*record));
  Round round{cluster, workers, agreed_step, ListStageSites(cluster, workers.ordered), previous};
  // A site that is not current is fetching states, for a limited time unless its link is too slow.
  const StageSites current_sites = ListStageSites(cluster, workers.current);
  if (std::exchange(sites_, round.sites) != round.sites) move_step_ = agreed_step;
  const bool is_fetching = !std::ranges::equal(current_sites, round.sites, std::ranges::includes) &&
                           agreed_step < move_step_ + kMaxFetchStepCount;
  if (move_step_ > Step(0) && (move_step_ == agreed_step || is_fetching)) {
    stable_step_ = agreed_step + kSettlingStepCount;
  }
  // The standbys of a site that returns are stale, and are chosen anew.
  for (size_t worker = 0; worker < previous.size() && round.agreed_step < stable_step_; ++worker) {
    if (orders_.empty() || orders_.contains(workers.records[worker]->incarnation)) continue;
    std::erase_if(round.previous[worker], [&](int stage) { return !round.sites[stage].empty(); });
  }
  if (!is_measured || std::ranges::any_of(round.sites, &std::set<std::string>::empty)) {
    // Nothing is known that could justify a change, but replicas come first.
    for (size_t worker = 0; worker < previous.size(); ++worker) {
      for (const int stage : round.previous[worker]) {
        const std::set<int>& ordered = workers.ordered[worker];
        if (!ordered.contains(stage) &&
            CanAddStage(*workers.records[worker], ordered.size() + round.standbys[worker].size(),
                        Stage(stage))) {
          round.standbys[worker].insert(stage);
        }
      }
    }
  } else if (mirror_interval_steps_ = 0; ListSites(cluster).size() > 1) {
    UpdateLinkRecords(cluster, agreed_step);
    EstimateLoads(round);
    std::map<std::string, std::vector<int>> stages_by_site;
    for (int stage = 0; stage < std::ssize(round.sites); ++stage) {
      if (round.sites[stage].size() == 1)
        stages_by_site[*round.sites[stage].begin()].push_back(stage);
    }
    for (const auto& [site, stages] : stages_by_site) KeepStandbys(round, site, stages);
    for (const auto& [site, stages] : stages_by_site) AddStandbys(round, site, stages);
    for (const auto& [site, stages] : stages_by_site) {
      if (agreed_step < stable_step_) break;
      mirror_interval_steps_ =
          std::max(mirror_interval_steps_, ComputeMirrorInterval(round, site, stages));
    }
  }
  orders_.clear();
  for (size_t worker = 0; worker < previous.size(); ++worker) {
    orders_[workers.records[worker]->incarnation] = round.standbys[worker];
  }
  return round.standbys;
}

}  // namespace farpipe
