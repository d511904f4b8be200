#include "protocol/scheduling/coordinator.h"

#include <algorithm>
#include <cmath>

#include "protocol/scheduling/cluster_model.h"

namespace farpipe {
namespace {

// The solver's time is linear in the workers, so this keeps its part of a core constant.
constexpr Duration kMinInterval = milliseconds(50);
constexpr Duration kIntervalPerWorker = milliseconds(2);
// New shares must shorten the step to this part, so that the noise of measurements moves nothing.
constexpr double kShareChangeThreshold = 0.98;
// The sites' shares stand for this many steps, so that their effect is measured before they change.
constexpr int kMinSiteShareSteps = 2;
// Far below the time that a microbatch adds to a step, unless there are many replicas.
constexpr Duration kQuietTimePerMicrobatch = milliseconds(4);
constexpr Duration kMaxQuietTime = seconds(3);
constexpr Duration kThroughputLifetime = seconds(60);
// Bounds the solver's input, whatever a report says.
constexpr int64_t kMaxMeasuredUs = int64_t{1} << 38;

double ConvertToSeconds(int64_t duration_us) {
  return 1e-6 * static_cast<double>(std::clamp<int64_t>(duration_us, 0, kMaxMeasuredUs));
}

// Removes the new stages for which a worker has no room until it has dropped others, unless no
// worker hosts them. One stage always remains.
void DeferExcessStages(const ClusterModel& cluster, const Hosting& hosted, Hosting& ordered) {
  std::set<int> hosted_stages;
  for (const std::set<int>& stages : hosted) hosted_stages.insert(stages.begin(), stages.end());
  for (size_t worker = 0; worker < ordered.size(); ++worker) {
    auto stage_count = std::ssize(hosted[worker]);
    for (const int stage : std::set(ordered[worker])) {
      if (!hosted[worker].contains(stage) &&
          ++stage_count > cluster.workers[worker].max_stage_count &&
          hosted_stages.contains(stage) && ordered[worker].size() > 1) {
        ordered[worker].erase(stage);
      }
    }
  }
}

}  // namespace

Coordinator::Coordinator(const Context& context, Overlay& overlay, const StageInboxes& inboxes)
    : context_(context),
      overlay_(overlay),
      inboxes_(inboxes),
      empty_cluster_(CreateClusterModel(*context.options.definition, context.options.settings)) {}

Coordinator::Snapshot Coordinator::TakeSnapshot() const {
  const Membership& membership = overlay_.membership();
  Snapshot snapshot{.cluster = empty_cluster_};
  snapshot.cluster.max_small_stage_replicas =
      static_cast<int>(context_.options.thresholds.max_small_stage_replicas);
  std::map<std::string_view, size_t> indices;
  for (const Presence* worker : membership.ListReachable()) {
    if (!worker->ready) continue;
    indices[worker->name] = snapshot.workers.size();
    snapshot.workers.push_back(worker);
    snapshot.cluster.workers.push_back(
        {.site = worker->site,
         .home_stage = worker->has_home_stage ? std::optional(worker->stage.value()) : std::nullopt,
         .has_data = worker->has_data,
         .max_stage_count = worker->max_stage_count});
    std::set<int>& hosted = snapshot.hosted.emplace_back();
    for (const Stage stage : worker->hosted_stages) hosted.insert(stage.value());
  }
  snapshot.current.resize(indices.size());
  std::vector<std::map<int, ReplicaMeasurement>> measurements(indices.size());
  for (int stage = 0; stage < context_.GetStageCount(); ++stage) {
    const Presence* leader = membership.FindLeader(Stage(stage));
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
    if (times != nullptr && times->sum_bytes > 0)
      snapshot.cluster.stages[stage].sum_bytes = static_cast<double>(times->sum_bytes);
    if (stage == 0 && times != nullptr) snapshot.unstarted_step = times->unstarted_step;
  }
  FitClusterModel(measurements, snapshot.cluster);
  return snapshot;
}

// A short measurement errs on the low side, so the highest one counts for a while. A link that the
// shares no longer fill is not measured; its estimate then grows, until the solver tries it again.
void Coordinator::UpdateLinks(ClusterModel& cluster) {
  // Idling a site of a small cluster costs a third of its speed or more, and on lossy links the
  // estimates are too low to justify that (journal/solver.md).
  if (cluster.workers.size() <= cluster.stages.size() * cluster.max_small_stage_replicas) return;
  const std::vector<SiteRange> sites = ListSites(cluster);
  for (const SiteRange& source : sites) {
    for (const SiteRange& destination : sites) {
      const std::pair link(source.name, destination.name);
      const auto measured = overlay_.membership().FindLinkThroughput(link.first, link.second);
      if (!measured && !throughputs_.contains(link)) continue;
      auto& [throughput, time] = throughputs_[link];
      if (measured >= throughput || context_.now >= time + kThroughputLifetime) {
        throughput = measured.value_or(2 * throughput);
        time = context_.now;
      }
      cluster.links[link].bytes_per_second = throughput;
      // A direction that has not been measured is probably like the other.
      cluster.links.try_emplace({link.second, link.first}, LinkModel{throughput});
    }
  }
}

// A stage is added at once. A worker keeps one that it no longer needs for
// runtime.rebalance_delay_ms, and drops any only when all replicas that replace it are current.
Hosting Coordinator::UpdateHosting(const Snapshot& snapshot, Step agreed_step) {
  const Duration delay = milliseconds(context_.options.settings.rebalance_delay_ms);
  Hosting ordered =
      ChooseHosting(snapshot.cluster, snapshot.hosted,
                    snapshot.is_measured && agreed_step > Step(0) && delay > Duration());
  std::set<int> unsettled_stages;
  for (size_t worker = 0; worker < ordered.size(); ++worker) {
    for (const int stage : ordered[worker]) {
      if (!snapshot.current[worker].contains(stage)) unsettled_stages.insert(stage);
    }
  }
  DeferExcessStages(snapshot.cluster, snapshot.hosted, ordered);
  auto previous_times = std::exchange(surplus_times_, {});
  const std::set<WorkerName> previous_workers = std::exchange(ordered_workers_, {});
  for (size_t worker = 0; worker < ordered.size(); ++worker) {
    const WorkerName& name = snapshot.workers[worker]->name;
    const size_t needed_count = ordered[worker].size();
    for (const int stage : snapshot.hosted[worker]) {
      if (ordered[worker].contains(stage)) continue;
      const auto entry = *previous_times.try_emplace({name, stage}, context_.now).first;
      surplus_times_.insert(entry);
      const bool is_due = agreed_step == Step(0) || ordered[worker].size() > needed_count ||
                          context_.now >= entry.second + delay;
      if (!is_due || unsettled_stages.contains(stage)) ordered[worker].insert(stage);
    }
    if (ordered[worker] != snapshot.hosted[worker]) {
      ordered_workers_.insert(name);
    } else if (!previous_workers.contains(name)) {
      continue;
    }
    HostingOrders orders;
    for (const int stage : ordered[worker]) orders.stages.emplace(stage);
    overlay_.Publish(name, std::move(orders));
  }
  return ordered;
}

bool Coordinator::HasStoppedGrowing(const Snapshot& snapshot) {
  const int microbatch_count = context_.GetTraining().microbatches;
  if (!shares_.empty() || snapshot.is_measured ||
      microbatch_count <= context_.options.thresholds.max_small_step_microbatches) {
    return true;
  }
  size_t replica_count = 0;
  for (const std::set<int>& stages : snapshot.current) replica_count += stages.size();
  if (replica_count > max_replica_count_) {
    max_replica_count_ = replica_count;
    growth_time_ = context_.now;
  }
  return context_.now >=
         growth_time_ + std::min(kQuietTimePerMicrobatch * microbatch_count, kMaxQuietTime);
}

void Coordinator::UpdateShares(const Snapshot& snapshot, const Hosting& ordered) {
  const ClusterModel& cluster = snapshot.cluster;
  Hosting usable = snapshot.current;
  std::set<int> usable_stages;
  std::map<std::string_view, size_t> indices;
  for (size_t worker = 0; worker < usable.size(); ++worker) {
    std::erase_if(usable[worker], [&](int stage) { return !ordered[worker].contains(stage); });
    usable_stages.insert(usable[worker].begin(), usable[worker].end());
    indices[snapshot.workers[worker]->name] = worker;
  }
  if (usable_stages.size() < cluster.stages.size()) return;
  std::vector previous_counts(cluster.stages.size(), std::vector<int>(usable.size()));
  for (const StageShares& stage : shares_) {
    for (const Share& share : stage.shares) {
      if (const size_t* index = FindOrNull(indices, share.worker)) {
        previous_counts[stage.stage.value()][*index] = share.microbatch_count;
      }
    }
  }
  Allocation allocation = AllocateWithinSites(cluster, usable, site_shares_);
  // Only the loss of a site's share justifies repeating the forward tasks of a started step.
  const bool is_urgent = std::isinf(allocation.step_seconds);
  if (is_urgent || snapshot.unstarted_step >= site_shares_step_ + kMinSiteShareSteps) {
    allocation = AllocateMicrobatches(cluster, usable, site_shares_);
  }
  const bool adds_site =
      CountComputingSites(allocation.site_shares) > CountComputingSites(site_shares_);
  if (!adds_site &&
      allocation.step_seconds >=
          kShareChangeThreshold * PredictStepSeconds(cluster, usable, previous_counts))
    return;
  if (std::exchange(site_shares_, allocation.site_shares) != allocation.site_shares) {
    // Shares from before the first measurements may be corrected at once.
    site_shares_step_ = snapshot.unstarted_step - (snapshot.is_measured ? 0 : kMinSiteShareSteps);
  }
  shares_.resize(cluster.stages.size());
  for (int stage = 0; stage < std::ssize(shares_); ++stage) {
    StageShares next{Stage(stage), is_urgent ? Step(0) : snapshot.unstarted_step};
    for (size_t worker = 0; worker < usable.size(); ++worker) {
      const Presence& presence = *snapshot.workers[worker];
      if (const int count = allocation.microbatch_counts[stage][worker]; count > 0) {
        next.shares.push_back({presence.name, presence.site, count});
      }
    }
    shares_[stage] = std::move(next);
  }
}

Time Coordinator::Advance(Step agreed_step) {
  // The share of a lost worker is reassigned at once.
  const size_t worker_count = overlay_.membership().ListReachable().size();
  const bool has_lost_worker = std::exchange(worker_count_, worker_count) > worker_count;
  if (context_.now < next_time_ && !has_lost_worker) return next_time_;
  Snapshot snapshot = TakeSnapshot();
  UpdateLinks(snapshot.cluster);
  next_time_ = context_.now + kMinInterval + kIntervalPerWorker * std::ssize(snapshot.workers);
  const Hosting ordered = UpdateHosting(snapshot, agreed_step);
  if (snapshot.is_complete && HasStoppedGrowing(snapshot)) UpdateShares(snapshot, ordered);
  for (const StageShares& stage : shares_) {
    if (const Presence* leader = overlay_.membership().FindLeader(stage.stage)) {
      overlay_.Publish(leader->name, stage);
    }
  }
  return next_time_;
}

}  // namespace farpipe
