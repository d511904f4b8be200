#include "protocol/scheduling/coordinator.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/median.h"
#include "protocol/durability/mirror_rule.h"
#include "protocol/scheduling/auditor_hosting.h"
#include "protocol/scheduling/cluster_model.h"
#include "protocol/scheduling/contributor_selection.h"
#include "protocol/scheduling/relay_sites.h"

namespace farpipe {
namespace {

// The solver's time is linear in the workers, so this keeps its part of a core constant.
constexpr Duration kMinInterval = milliseconds(50);
constexpr Duration kIntervalPerWorker = milliseconds(2);
// Applies while the whole cluster waits for the shares of its first step.
constexpr Duration kMaxStartInterval = milliseconds(300);
// New shares must shorten the stages to this part, so that the noise of measurements moves nothing.
constexpr double kShareChangeThreshold = 0.98;
// See ClusterModel::has_large_change.
constexpr double kLargeWorkChangeFactor = 1.5;
constexpr double kLargeSpeedChangeFactor = 2.5;
// A stage's work is the median over the workers that also host another. With fewer, it is noise.
constexpr int kMinFittedWorkerCount = 3;
// Relative to the median worker. Below the first a worker loses its roles, until it has the second.
constexpr double kSlowCpuSpeed = 0.25;
constexpr double kRecoveredCpuSpeed = 0.4;
// In a large stage, the rounds of a role delay its worker's microbatches by up to this much. If
// that cost the role, each successor would lose it in turn
// (journal/bug-A406-more-sites-are-slower.md).
constexpr double kMaxRoleDelaySeconds = 0.05;
// See WorkerModel::preference. A leader's rounds and a standby's updates interrupt its tasks. A
// worker with a share has open connections, which a new one would have to start slowly.
constexpr double kRolePreference = 0.6;
constexpr double kContributorPreference = 1.15;
// With this many microbatches per replica, a stage needs all of its replicas.
constexpr int kMinThroughputBoundShare = 5;
// Bounds the solver's input, whatever a report says.
constexpr int64_t kMaxMeasuredUs = int64_t{1} << 38;

double ConvertToSeconds(int64_t duration_us) {
  return 1e-6 * static_cast<double>(std::clamp<int64_t>(duration_us, 0, kMaxMeasuredUs));
}

// The solver can model only one JobFailure: that of a worker which need not host stage 0.
bool IsOutOfService(const WorkerInfo& worker) {
  return worker.job_failure &&
         (!worker.CanCompute(Stage(1)) || worker.job_failure->stage > Stage(0) ||
          ContainsValue(worker.hosted_stages, Stage(0)) ||
          (worker.has_home_stage && worker.stage == Stage(0)));
}

// The stages that have lost a replica to a JobFailure, or are about to.
std::set<Stage> ListFailedStages(const Membership& membership) {
  std::set<Stage> stages;
  for (const WorkerInfo* worker : membership.ListReachable()) {
    if (worker->has_home_stage && !worker->CanCompute(worker->stage)) stages.insert(worker->stage);
    for (const Stage stage : worker->hosted_stages) {
      if (!worker->CanCompute(stage)) stages.insert(stage);
    }
  }
  return stages;
}

// The stages of the workers that delay commits, including those from which they have withdrawn.
std::set<Stage> ListDelayedStages(const Membership& membership) {
  std::set<Stage> stages;
  for (const WorkerInfo* worker : membership.ListReachable()) {
    if (!worker->DelaysCommits() || worker->is_paused) continue;
    stages.insert(worker->stage);
    stages.insert(worker->hosted_stages.begin(), worker->hosted_stages.end());
  }
  return stages;
}

// Adds to `ordered` the guest stages that workers have resumed, if it has no other host for them.
void AddResumedStages(const ClusterModel& cluster, const Hosting& hosted, Hosting& ordered) {
  std::set<int> covered_stages;
  for (const std::set<int>& stages : ordered) covered_stages.insert(stages.begin(), stages.end());
  for (size_t worker = 0; worker < ordered.size(); ++worker) {
    const WorkerModel& model = cluster.workers[worker];
    for (const int stage : hosted[worker]) {
      if (model.home_stage && !covered_stages.contains(stage) &&
          std::ssize(ordered[worker]) < model.max_stage_count) {
        ordered[worker].insert(stage);
      }
    }
  }
}

// Replaces `planned_value` if it is unset or differs by `factor`, and returns whether it differed.
bool UpdatePlannedValue(double value, double factor, double& planned_value) {
  if (std::max(value, planned_value) < factor * std::min(value, planned_value)) return false;
  return std::exchange(planned_value, value) > 0;
}

// The mean covers the stages that are not the slowest, whose leaders would repeat the same moves in
// every step.
double RateShares(const ClusterModel& cluster, const Hosting& hosting,
                  const MicrobatchCounts& counts) {
  if (HasLargeStage(cluster, hosting)) return EstimateSharesSeconds(cluster, hosting, counts);
  const std::vector<double> seconds = ComputeStageSeconds(cluster, hosting, counts);
  return *std::max_element(seconds.begin(), seconds.end()) +
         std::accumulate(seconds.begin(), seconds.end(), 0.0) / static_cast<double>(seconds.size());
}

// Whether the shares of the sites differ between stages that the same sites compute.
bool HasUnequalSiteShares(const ClusterModel& cluster, const Hosting& hosting,
                          const MicrobatchCounts& counts) {
  for (const StageGroup& group : ListStageGroups(cluster, hosting)) {
    for (const SiteRange& site : ListSites(cluster)) {
      std::set<int> site_counts;
      for (const int stage : group.stages) {
        site_counts.insert(
            std::accumulate(&counts[stage][site.begin], counts[stage].data() + site.end, 0));
      }
      if (site_counts.size() > 1) return true;
    }
  }
  return false;
}

}  // namespace

Coordinator::Coordinator(const Context& context, Overlay& overlay, const StageInboxes& inboxes)
    : context_(context),
      overlay_(overlay),
      inboxes_(inboxes),
      empty_cluster_(CreateClusterModel(*context.options.definition, context.options.settings)),
      standby_selector_(EstimateSumTransfers(context.options)) {
  SetOutputLinkSeconds(context.options, empty_cluster_);
  empty_cluster_.max_unbatched_host_count = context.options.thresholds.max_small_stage_replicas;
}

bool Coordinator::HasSuspect(Stage stage) const {
  const WorkerInfo* leader = overlay_.membership().FindLeader(stage);
  const StageTimes* times =
      leader != nullptr ? inboxes_[stage.value()].times.Find(leader->name) : nullptr;
  return times != nullptr && times->has_suspect;
}

Coordinator::Snapshot Coordinator::TakeSnapshot() const {
  const Membership& membership = overlay_.membership();
  Snapshot snapshot{.cluster = empty_cluster_};
  snapshot.cluster.step_seconds = standby_selector_.GetStepSeconds();
  std::map<std::string_view, size_t> indices;
  // A worker with a slow network may be the only one that can host a stage without replicas.
  bool has_every_stage = ListFailedStages(membership).empty();
  // One with frequent stalls may also be the only one that can audit a stage.
  bool needs_auditors = false;
  for (Stage stage; stage < Stage(context_.GetStageCount()); ++stage) {
    has_every_stage &= !membership.ListReplicas(stage).empty();
    needs_auditors |= !SpansMachines(membership.ListReplicas(stage)) || HasSuspect(stage);
  }
  for (const WorkerInfo* worker : membership.ListReachable()) {
    const bool is_omitted = has_every_stage &&
                            (worker->HasSlowNetwork() || worker->DelaysCommits() ||
                             (worker->HasFrequentStalls() && !needs_auditors)) &&
                            membership.IsDispensable(*worker);
    if (!worker->ready || worker->is_paused || is_omitted || IsOutOfService(*worker)) continue;
    indices[worker->name] = snapshot.workers.size();
    snapshot.workers.push_back(worker);
    snapshot.cluster.workers.push_back(
        {.site = worker->site,
         .home_stage = worker->has_home_stage ? std::optional(worker->stage.value()) : std::nullopt,
         .has_data = worker->has_data && worker->CanCompute(Stage(0)),
         .max_stage_count = worker->max_stage_count});
    std::set<int>& hosted = snapshot.hosted.emplace_back();
    for (const Stage stage : worker->hosted_stages) hosted.insert(stage.value());
    if (worker->is_reserve) hosted.insert(worker->stage.value());
  }
  snapshot.current.resize(indices.size());
  std::vector<std::map<int, ReplicaMeasurement>> measurements(indices.size());
  for (int stage = 0; stage < context_.GetStageCount(); ++stage) {
    const WorkerInfo* leader = membership.FindLeader(Stage(stage));
    const StageTimes* times =
        leader != nullptr ? inboxes_[stage].times.Find(leader->name) : nullptr;
    bool is_current = false;
    bool is_measured = false;
    for (const ReplicaTimes& replica : times != nullptr ? times->replicas : StageTimes().replicas) {
      const size_t* index = FindOrNull(indices, replica.worker);
      if (index == nullptr || !snapshot.hosted[*index].contains(stage)) continue;
      is_current = true;
      snapshot.current[*index].insert(stage);
      if (replica.microbatch_us <= 0) continue;
      is_measured = true;
      measurements[*index][stage] = {ConvertToSeconds(replica.microbatch_us),
                                     ConvertToSeconds(replica.update_us)};
    }
    snapshot.is_complete &= is_current;
    snapshot.is_measured &= is_measured;
    ExchangeSeconds& exchanges = snapshot.exchanges.emplace_back();
    if (times == nullptr) continue;
    for (const SiteExchange& exchange : times->exchanges) {
      exchanges[{exchange.first_site, exchange.second_site}] = std::max(
          ConvertToSeconds(exchange.delay_us) - snapshot.cluster.GetHiddenExchangeSeconds(), 0.0);
    }
    if (stage == 0) snapshot.unstarted_step = times->unstarted_step;
  }
  FitClusterModel(measurements, snapshot.cluster);
  PlanDetours(context_.options.links, context_.options.thresholds.min_direct_mbit_per_second,
              snapshot.cluster);
  if (snapshot.is_measured) {
    snapshot.cluster.max_small_stage_host_count =
        std::max<size_t>(context_.options.thresholds.max_small_stage_replicas,
                         snapshot.cluster.microbatch_count / kMinThroughputBoundShare);
  }
  // A worker that has fallen behind reports no times, often because it is slow.
  for (size_t worker = 0; worker < measurements.size(); ++worker) {
    const WorkerInfo& worker_info = *snapshot.workers[worker];
    const WorkerHosting* known = FindOrNull(hostings_, worker_info.name);
    double& speed = snapshot.cluster.workers[worker].speed;
    double& measured_speed = snapshot.measured_speeds.emplace_back();
    if (!measurements[worker].empty()) {
      measured_speed = speed;
    } else if (known != nullptr && known->incarnation == worker_info.incarnation &&
               known->measured_speed > 0) {
      measured_speed = speed = known->measured_speed;
    }
  }
  return snapshot;
}

// A stage is added at once. A worker keeps one that is no longer needed for
// runtime.rebalance_delay_ms and until its other replicas are current, unless it needs the memory.
Hosting Coordinator::UpdateHosting(Snapshot& snapshot, Step agreed_step) {
  const Duration delay = milliseconds(context_.options.settings.rebalance_delay_ms);
  Hosting previous = snapshot.hosted;
  auto previous_hostings = std::exchange(hostings_, {});
  HostingCycleGuard::Period period{agreed_step};
  for (size_t worker = 0; worker < previous.size(); ++worker) {
    const WorkerInfo& worker_info = *snapshot.workers[worker];
    WorkerHosting* known = FindOrNull(previous_hostings, worker_info.name);
    const bool is_known = known != nullptr && known->incarnation == worker_info.incarnation;
    if (is_known) previous[worker] = known->stages;
    period.incarnations.push_back(worker_info.incarnation);
    hostings_[worker_info.name] =
        is_known ? std::move(*known) : WorkerHosting{worker_info.incarnation};
    hostings_[worker_info.name].measured_speed = snapshot.measured_speeds[worker];
    // The first step shares the CPU with the start of the cluster, and one worker's speed makes
    // little difference to a large stage.
    if (snapshot.measured_speeds[worker] == 0 || agreed_step == Step(0) ||
        overlay_.membership().ListReplicas(worker_info.stage).size() >
            context_.options.thresholds.max_small_stage_replicas) {
      continue;
    }
    double& planned_speed = hostings_[worker_info.name].planned_speed;
    const bool is_slower = snapshot.measured_speeds[worker] < planned_speed;
    snapshot.cluster.has_large_change |=
        UpdatePlannedValue(snapshot.measured_speeds[worker], kLargeSpeedChangeFactor,
                           planned_speed) &&
        is_slower;
  }
  AddResumedStages(snapshot.cluster, snapshot.hosted, previous);
  Hosting standbys;
  for (const WorkerInfo* worker : snapshot.workers) {
    standbys.push_back(standby_planner_.ListStages(*worker));
  }
  const Hosting with_remote_guests = previous;
  const bool is_recovering = takeover_planner_.MoveStages(
      {snapshot.workers, snapshot.current, standbys}, agreed_step, snapshot.cluster, previous);
  remote_guest_planner_.RecordExchanges(snapshot.cluster, snapshot.exchanges, agreed_step);
  remote_guest_planner_.AddGuests(with_remote_guests, standbys, snapshot.is_measured, agreed_step,
                                  snapshot.cluster, previous);
  ++round_count_;
  for (size_t worker = 0; worker < previous.size(); ++worker) {
    std::map<int, int64_t>& rounds = hostings_.at(snapshot.workers[worker]->name).start_rounds;
    std::erase_if(rounds,
                  [&](const auto& entry) { return !previous[worker].contains(entry.first); });
    for (const int stage : previous[worker]) rounds.try_emplace(stage, round_count_);
    snapshot.cluster.workers[worker].start_rounds = rounds;
  }
  planned_work_.resize(snapshot.cluster.stages.size());
  for (int stage = 0; stage < std::ssize(planned_work_); ++stage) {
    const auto fitted_count = std::ranges::count_if(snapshot.current, [&](const auto& stages) {
      return stages.size() > 1 && stages.contains(stage);
    });
    if (planned_work_[stage] > 0 && fitted_count < kMinFittedWorkerCount) continue;
    snapshot.cluster.has_large_change |=
        UpdatePlannedValue(snapshot.cluster.stages[stage].microbatch_work, kLargeWorkChangeFactor,
                           planned_work_[stage]);
  }
  Hosting ordered = guest_gate_.ChooseHosting(
      snapshot.cluster, previous,
      is_recovering || (snapshot.is_measured && agreed_step > Step(0) && delay > Duration()),
      agreed_step);
  takeover_planner_.AddSecondMachines(snapshot.workers, snapshot.hosted, ordered);
  for (int stage = 0; stage < context_.GetStageCount(); ++stage) {
    if (!HasSuspect(Stage(stage))) continue;
    period.suspect_stages.insert(stage);
    // Commits need a second machine. A third only spares a stop, so the settings may forbid it.
    AddAuditorHosts(overlay_.membership().ListReplicas(Stage(stage)), snapshot.workers,
                    snapshot.hosted, stage, delay > Duration() ? 3 : 2, ordered);
  }
  for (const Stage stage : ListFailedStages(overlay_.membership())) {
    period.suspect_stages.insert(stage.value());
    AddAuditorHosts(overlay_.membership().ListReplicas(stage), snapshot.workers, snapshot.hosted,
                    stage.value(), /*machine_count=*/2, ordered);
  }
  // A replica that delays commits withdraws only once another machine can audit in its stead.
  for (const Stage stage : ListDelayedStages(overlay_.membership())) {
    std::vector<const WorkerInfo*> replicas = overlay_.membership().ListReplicas(stage);
    std::erase_if(replicas, std::mem_fn(&WorkerInfo::DelaysCommits));
    if (replicas.empty()) continue;
    period.suspect_stages.insert(stage.value());
    AddAuditorHosts(replicas, snapshot.workers, snapshot.hosted, stage.value(), /*machine_count=*/2,
                    ordered);
  }
  // Replicas that share a machine do not audit each other. Where a stage has several, it gets a
  // second machine.
  for (int stage = 0; stage < context_.GetStageCount(); ++stage) {
    const auto has_stage = [&](const std::set<int>& stages) { return stages.contains(stage); };
    if (std::ranges::count_if(ordered, has_stage) < 2) continue;
    AddAuditorHosts(overlay_.membership().ListReplicas(Stage(stage)), snapshot.workers,
                    snapshot.hosted, stage, /*machine_count=*/2, ordered,
                    /*allows_guests=*/delay > Duration());
  }

  std::set<int> unsettled_stages;
  for (size_t worker = 0; worker < ordered.size(); ++worker) {
    for (const int stage : ordered[worker]) {
      if (snapshot.workers[worker]->is_reserve && snapshot.workers[worker]->stage == Stage(stage))
        continue;
      if (!snapshot.current[worker].contains(stage)) unsettled_stages.insert(stage);
    }
  }
  for (size_t worker = 0; worker < ordered.size(); ++worker) {
    WorkerHosting& hosting = hostings_.at(snapshot.workers[worker]->name);
    auto surplus_times = std::exchange(hosting.surplus_times, {});
    for (const int stage : previous[worker]) {
      if (ordered[worker].contains(stage) || !snapshot.hosted[worker].contains(stage) ||
          std::ssize(ordered[worker]) >= snapshot.cluster.workers[worker].max_stage_count) {
        continue;
      }
      const Time surplus_time = surplus_times.try_emplace(stage, context_.now).first->second;
      // While a relay site hosts a stage, it does not relay.
      const bool is_relay = IsRelaySite(snapshot.cluster, snapshot.workers[worker]->site);
      const bool is_due =
          (is_relay || context_.now >= surplus_time + delay) && !unsettled_stages.contains(stage);
      if (is_due || agreed_step == Step(0)) continue;
      hosting.surplus_times[stage] = surplus_time;
      ordered[worker].insert(stage);
    }
  }
  if (!cycle_guard_.AdmitChange(period, previous, ordered)) ordered = previous;
  for (size_t worker = 0; worker < ordered.size(); ++worker) {
    hostings_.at(snapshot.workers[worker]->name).stages = ordered[worker];
  }
  return ordered;
}

Hosting Coordinator::UpdateStandbys(const Snapshot& snapshot, const Hosting& ordered,
                                    Step agreed_step) {
  if (context_.options.settings.rebalance_delay_ms == 0) return Hosting(ordered.size());
  const Membership& membership = overlay_.membership();
  for (Stage stage; stage < Stage(context_.GetStageCount()); ++stage) {
    const WorkerInfo* leader = membership.FindLeader(stage);
    const StageTimes* times =
        leader != nullptr ? inboxes_[stage.value()].times.Find(leader->name) : nullptr;
    for (const WorkerInfo* standby : membership.ListStandbys(stage)) {
      if (times != nullptr && ContainsValue(times->overrun_standbys, standby->name)) {
        standby_planner_.RecordOverrun(leader->site, *standby, agreed_step);
      }
    }
  }
  Hosting standbys = standby_planner_.ChooseStandbys(snapshot.cluster,
                                                     {snapshot.workers, snapshot.current, ordered},
                                                     snapshot.is_measured, agreed_step);
  remote_guest_planner_.KeepStandbys(snapshot.workers, snapshot.current, ordered, standbys);
  // A worker that `snapshot` omits gets no other assignment, and has been replaced as a standby.
  for (const WorkerInfo* worker : membership.ListReachable()) {
    if (worker->standby_stages.empty() || hostings_.contains(worker->name) || worker->job_failure) {
      continue;
    }
    overlay_.Publish(worker->name,
                     HostingAssignment{{worker->hosted_stages.begin(), worker->hosted_stages.end()},
                                       worker->has_slow_cpu});
  }
  return standbys;
}

void Coordinator::UpdateReserves(Snapshot& snapshot, const Hosting& ordered, Step agreed_step) {
  std::set<std::string_view> leader_names;
  std::set<std::string_view> contributor_names;
  for (const StageShares& stage : shares_) {
    if (const WorkerInfo* leader = overlay_.membership().FindLeader(stage.stage)) {
      leader_names.insert(leader->name);
    }
    for (const Share& share : stage.shares) contributor_names.insert(share.worker);
  }
  const std::set<WorkerName> gateways = GatewayPool(context_, overlay_.membership()).ListGateways();
  std::vector<bool> is_required;
  for (size_t worker = 0; worker < snapshot.workers.size(); ++worker) {
    const WorkerInfo& record = *snapshot.workers[worker];
    const bool is_leader = leader_names.contains(record.name);
    const bool is_contributor = contributor_names.contains(record.name);
    const bool has_role = is_leader || gateways.contains(record.name) ||
                          !record.standby_stages.empty() || record.name == context_.GetName();
    snapshot.cluster.workers[worker].preference =
        (has_role ? kRolePreference : 1) * (is_contributor ? kContributorPreference : 1);
    is_required.push_back(is_leader || is_contributor);
  }
  reserve_planner_.ChooseReserves(
      snapshot.cluster,
      {snapshot.workers, snapshot.current, ordered, snapshot.measured_speeds, is_required},
      snapshot.is_measured && context_.options.settings.rebalance_delay_ms > 0, agreed_step);
}

// Assignments are withdrawn by their expiry, so the last ones must be the final ones.
void Coordinator::PublishHosting(const Snapshot& snapshot, const Hosting& ordered,
                                 const Hosting& standbys) {
  std::vector<double> speeds = snapshot.measured_speeds;
  std::erase(speeds, 0);
  const double median_speed = -ComputeLowerMedian(speeds, std::negate());
  const double min_delay_seconds =
      HasManyHosts(snapshot.cluster, ordered) ? kMaxRoleDelaySeconds : 0;
  for (size_t worker = 0; worker < ordered.size(); ++worker) {
    const WorkerInfo& worker_info = *snapshot.workers[worker];
    HostingAssignment assignment{.has_slow_cpu = worker_info.has_slow_cpu,
                                 .is_reserve = reserve_planner_.IsReserve(worker_info)};
    if (const double speed = snapshot.measured_speeds[worker]; speed > 0 && snapshot.is_measured) {
      const double work = snapshot.cluster.stages[worker_info.stage.value()].microbatch_work;
      assignment.has_slow_cpu =
          speed < (worker_info.has_slow_cpu ? kRecoveredCpuSpeed : kSlowCpuSpeed) * median_speed &&
          work / speed - work / median_speed > min_delay_seconds;
    }
    for (const int stage : standbys[worker]) assignment.standby_stages.emplace(stage);
    Time& end_time = hostings_.at(worker_info.name).publication_end_time;
    if (ordered[worker] != snapshot.hosted[worker] ||
        !std::ranges::equal(assignment.standby_stages, worker_info.standby_stages) ||
        assignment.has_slow_cpu != worker_info.has_slow_cpu ||
        assignment.is_reserve != worker_info.is_reserve ||
        (assignment.is_reserve && ContainsValue(worker_info.hosted_stages, worker_info.stage))) {
      end_time = context_.now + kMessageLifetime;
    }
    if (context_.now > end_time) continue;
    for (const int stage : ordered[worker]) assignment.stages.emplace(stage);
    if (assignment.is_reserve) assignment.stages.erase(worker_info.stage);
    overlay_.Publish(worker_info.name, std::move(assignment));
  }
}

// A failed replica stays until its successors host the stage, so that no other is alone and goes
// unaudited meanwhile, and until one of them has its state.
void Coordinator::PublishReplacements(const Snapshot& snapshot, const Hosting& ordered) {
  const Membership& membership = overlay_.membership();
  for (const WorkerInfo* failed : membership.ListReachable()) {
    if (!failed->job_failure || !IsOutOfService(*failed)) continue;
    const auto has_successor = [&](Stage stage) {
      return std::ranges::any_of(
          ordered, [&](const auto& stages) { return stages.contains(stage.value()); });
    };
    HostingAssignment assignment{
        .stages = {failed->hosted_stages.begin(), failed->hosted_stages.end()},
        .has_slow_cpu = failed->has_slow_cpu,
        .is_irreplaceable = !has_successor(failed->job_failure->stage)};
    for (const Stage stage : failed->hosted_stages) {
      const WorkerInfo* leader = membership.FindLeader(stage);
      if (failed->CanCompute(stage) || !has_successor(stage) || leader == nullptr) continue;
      const StageTimes* times = inboxes_[stage.value()].times.Find(leader->name);
      bool is_state_needed = times != nullptr && std::ranges::count(times->replicas, failed->name,
                                                                    &ReplicaTimes::worker) > 0;
      bool are_successors_hosting = true;
      for (size_t worker = 0; worker < ordered.size(); ++worker) {
        if (!ordered[worker].contains(stage.value())) continue;
        are_successors_hosting &= snapshot.hosted[worker].contains(stage.value());
        is_state_needed &= !snapshot.current[worker].contains(stage.value());
      }
      if (are_successors_hosting && !is_state_needed) assignment.replaced_stages.insert(stage);
    }
    overlay_.Publish(failed->name, std::move(assignment));
  }
}

bool Coordinator::HasStoppedGrowing(const Snapshot& snapshot) {
  if (!shares_.empty() || snapshot.is_measured) return true;
  // The run is not starting: the previous coordinator was lost with the stages that are unmeasured.
  if (context_.step_duration > Duration()) return true;
  size_t replica_count = 0;
  for (const std::set<int>& stages : snapshot.current) replica_count += stages.size();
  return start_gate_.Update(replica_count);
}

void Coordinator::UpdateShares(Snapshot& snapshot, const Hosting& ordered) {
  ClusterModel& cluster = snapshot.cluster;
  const std::vector<StageWork> previous_stages = cluster.stages;
  standby_selector_.Update(ordered, snapshot.exchanges, snapshot.unstarted_step, cluster);
  const bool has_new_standbys = !std::equal(
      previous_stages.begin(), previous_stages.end(), cluster.stages.begin(),
      [](auto& left, auto& right) { return left.standby_sites == right.standby_sites; });
  // A replica that is leaving, or keeps stalling, computes only while its stage has no other.
  const auto is_leaving = [&](size_t worker, int stage) {
    const WorkerInfo& record = *snapshot.workers[worker];
    return !ordered[worker].contains(stage) ||
           (record.HasFrequentStalls() && overlay_.membership().IsDispensable(record)) ||
           (record.stage == Stage(stage) && reserve_planner_.IsReserve(record));
  };
  std::set<int> staying_stages;
  for (size_t worker = 0; worker < ordered.size(); ++worker) {
    for (const int stage : snapshot.current[worker]) {
      if (!is_leaving(worker, stage)) staying_stages.insert(stage);
    }
  }
  Hosting usable = snapshot.current;
  std::map<std::string_view, size_t> indices;
  std::set<std::pair<std::string_view, int>> site_stages;
  for (size_t worker = 0; worker < usable.size(); ++worker) {
    std::erase_if(usable[worker], [&](int stage) {
      return is_leaving(worker, stage) && staying_stages.contains(stage);
    });
    indices[snapshot.workers[worker]->name] = worker;
    for (const int stage : usable[worker]) site_stages.emplace(cluster.workers[worker].site, stage);
  }
  MicrobatchCounts previous_counts(cluster.stages.size(), std::vector<int>(usable.size()));
  // Only the loss of a site's share justifies repeating the forward tasks of a started step.
  bool is_urgent = shares_.empty();
  for (const StageShares& stage : shares_) {
    for (const Share& share : stage.shares) {
      is_urgent |= !site_stages.contains({share.site, stage.stage.value()});
      if (const size_t* index = FindOrNull(indices, share.worker)) {
        previous_counts[stage.stage.value()][*index] = share.microbatch_count;
      }
    }
  }
  const MicrobatchCounts counts = ComputeShares(cluster, usable);
  const bool restores_equal_shares = HasUnequalSiteShares(cluster, usable, previous_counts) &&
                                     !HasUnequalSiteShares(cluster, usable, counts);
  if (!has_new_standbys && !restores_equal_shares &&
      RateShares(cluster, usable, counts) >=
          kShareChangeThreshold * RateShares(cluster, usable, previous_counts)) {
    return;
  }
  shares_.resize(cluster.stages.size());
  for (int stage = 0; stage < std::ssize(shares_); ++stage) {
    StageShares next{Stage(stage), is_urgent ? Step(0) : snapshot.unstarted_step};
    for (size_t worker = 0; worker < usable.size(); ++worker) {
      const WorkerInfo& worker_info = *snapshot.workers[worker];
      if (const int count = counts[stage][worker]; count > 0) {
        next.shares.push_back({worker_info.name, worker_info.site, count});
      }
    }
    shares_[stage] = std::move(next);
  }
}

Time Coordinator::RunCoordinatorRound(Step agreed_step) {
  standby_selector_.OnAgreedStep(agreed_step, context_.now);
  start_gate_.ObserveMembers();
  // The share of a lost worker is reassigned at once.
  const size_t worker_count = overlay_.membership().ListReachable().size();
  const bool has_lost_worker = std::exchange(worker_count_, worker_count) > worker_count;
  if (context_.now < next_time_ && !has_lost_worker) return next_time_;
  Snapshot snapshot = TakeSnapshot();
  next_time_ = context_.now + kMinInterval + kIntervalPerWorker * std::ssize(snapshot.workers);
  const Hosting ordered = UpdateHosting(snapshot, agreed_step);
  const Hosting standbys = UpdateStandbys(snapshot, ordered, agreed_step);
  UpdateReserves(snapshot, ordered, agreed_step);
  PublishHosting(snapshot, ordered, standbys);
  standby_planner_.ChargeUpdates(standbys, snapshot.cluster);
  PublishReplacements(snapshot, ordered);
  if (snapshot.is_complete && HasStoppedGrowing(snapshot)) UpdateShares(snapshot, ordered);
  if (shares_.empty() && IsStartingLongSteps(context_)) {
    next_time_ = std::min(next_time_, context_.now + kMaxStartInterval);
  }
  empty_cluster_.stages = snapshot.cluster.stages;
  for (StageShares& stage : shares_) {
    stage.mirror_interval_steps = standby_planner_.mirror_interval_steps();
    if (const WorkerInfo* leader = overlay_.membership().FindLeader(stage.stage)) {
      overlay_.Publish(leader->name, stage);
    }
  }
  return next_time_;
}

}  // namespace farpipe
