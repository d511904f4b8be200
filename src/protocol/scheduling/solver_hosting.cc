#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>

#include "protocol/scheduling/packing.h"
#include "protocol/scheduling/site_stages.h"

namespace farpipe {
namespace {

// A replica is neither added nor kept to get closer than this factor to the best time.
constexpr double kDeadlineTolerance = 1.03;
// Besides its update and audit, a further replica delays its worker's sums, and adds messages and
// moves. One more on every worker would lengthen the step by this part
// (journal/step-critical-path.md).
constexpr double kReplicaCostPart = 0.4;

// The second half of hosting: changes which of one site's workers host its stages.
class SiteHosting {
 public:
  SiteHosting(const ClusterModel& cluster, SiteStages stages, Hosting& hosting);

  // Gives each stage a host, and each worker a stage.
  void CoverStages();
  // Gives each stage its minimum of hosts, and returns whether it added any.
  bool AddRedundantHosts();
  bool LacksRedundantHosts() const {
    Hosting hosting = hosting_;
    return SiteHosting(cluster_, stages_, hosting).AddRedundantHosts();
  }
  double FindDeadline() const { return FindLeastDeadline(cluster_, ListHosts(), stages_.quotas); }
  // The least deadline that further replicas could meet.
  double FindBestDeadline(double present_seconds) const;
  // The number of further replicas that meet `deadline_seconds`; infinite if none do.
  double CountMissingReplicas(double deadline_seconds) const;
  void AddReplicas(double deadline_seconds);
  // Removes the replicas without which the site still meets `deadline_seconds`.
  void RemoveReplicas(double deadline_seconds);

 private:
  // The slowest first, so that a packing leaves the spare time to the fast workers.
  std::vector<PackedReplica> ListHosts() const;
  bool MayHost(size_t worker, int stage) const;
  bool IsFull(size_t worker) const {
    return std::ssize(hosting_[worker]) >= cluster_.workers[worker].max_stage_count;
  }
  // Returns the stage of `worker` with the most hosts, if it has more than `min_host_count` or than
  // its own minimum.
  std::optional<int> FindSurplusStage(size_t worker, int min_host_count) const;
  // Whether `worker` is a guest of `stage`, which has less than its minimum of hosts without this
  // guest and the newer ones.
  bool IsRequiredGuest(size_t worker, int stage) const;
  void SetHosted(size_t worker, int stage, bool is_hosted);
  // A worker that is full gives up a stage that keeps `min_host_count` hosts.
  bool AddHost(int stage, int min_host_count);
  bool FreeWorkerWithData();
  void AssignIdleWorker(size_t worker);
  // Adds replicas until the site meets `deadline_seconds`, and returns whether it does.
  bool TryAddReplicas(double deadline_seconds);

  const ClusterModel& cluster_;
  SiteStages stages_;
  Hosting& hosting_;
  std::vector<size_t> workers_;
  std::vector<int> host_counts_;  // By stage.
};

SiteHosting::SiteHosting(const ClusterModel& cluster, SiteStages stages, Hosting& hosting)
    : cluster_(cluster),
      stages_(std::move(stages)),
      hosting_(hosting),
      workers_(stages_.site.end - stages_.site.begin),
      host_counts_(cluster.stages.size()) {
  std::iota(workers_.begin(), workers_.end(), stages_.site.begin);
  for (const size_t worker : workers_) {
    std::erase_if(hosting[worker],
                  [&](int stage) { return !stages_.min_host_counts.contains(stage); });
    for (const int stage : hosting[worker]) ++host_counts_[stage];
  }
}

std::vector<PackedReplica> SiteHosting::ListHosts() const {
  std::vector<PackedReplica> replicas =
      ListReplicas(cluster_, hosting_, stages_.site.begin, stages_.site.end);
  std::stable_sort(replicas.begin(), replicas.end(), [&](const auto& left, const auto& right) {
    return cluster_.workers[left.worker].speed < cluster_.workers[right.worker].speed;
  });
  return replicas;
}

bool SiteHosting::MayHost(size_t worker, int stage) const {
  const WorkerModel& model = cluster_.workers[worker];
  return !hosting_[worker].contains(stage) && (stage > 0 || model.has_data) &&
         (!model.home_stage || stages_.allows_secondary_stages);
}

std::optional<int> SiteHosting::FindSurplusStage(size_t worker, int min_host_count) const {
  std::optional<int> surplus;
  for (const int stage : hosting_[worker]) {
    if (stage != cluster_.workers[worker].home_stage &&
        host_counts_[stage] > std::min(min_host_count, stages_.min_host_counts.at(stage)) &&
        (!surplus || host_counts_[stage] > host_counts_[*surplus])) {
      surplus = stage;
    }
  }
  return surplus;
}

bool SiteHosting::IsRequiredGuest(size_t worker, int stage) const {
  const auto is_guest = [&](size_t host) {
    return cluster_.workers[host].home_stage.value_or(stage) != stage;
  };
  if (!is_guest(worker) || !cluster_.workers[worker].start_rounds.contains(stage)) return false;
  const std::pair rank(cluster_.workers[worker].start_rounds.at(stage), worker);
  const auto is_preferred_host = [&](size_t host) {
    if (!hosting_[host].contains(stage)) return false;
    const std::map<int, int64_t>& rounds = cluster_.workers[host].start_rounds;
    return !is_guest(host) || (rounds.contains(stage) && std::pair(rounds.at(stage), host) < rank);
  };
  return std::ranges::count_if(workers_, is_preferred_host) < stages_.min_host_counts.at(stage);
}

void SiteHosting::SetHosted(size_t worker, int stage, bool is_hosted) {
  host_counts_[stage] += is_hosted ? 1 : -1;
  if (is_hosted) {
    hosting_[worker].insert(stage);
  } else {
    hosting_[worker].erase(stage);
  }
}

// Prefers the least loaded worker, and then one with a neighbouring stage, which saves messages.
bool SiteHosting::AddHost(int stage, int min_host_count) {
  const auto get_rank = [&](size_t worker) {
    const std::set<int>& hosted = hosting_[worker];
    double load = 0;
    for (const int other : hosted) load += 1.0 / host_counts_[other];
    return std::tuple(IsFull(worker), hosted.size(), load,
                      !hosted.contains(stage - 1) && !hosted.contains(stage + 1));
  };
  std::optional<size_t> best;
  for (const size_t worker : workers_) {
    if (!MayHost(worker, stage) || (IsFull(worker) && !FindSurplusStage(worker, min_host_count))) {
      continue;
    }
    if (!best || get_rank(worker) < get_rank(*best)) best = worker;
  }
  if (!best) return false;
  if (IsFull(*best)) SetHosted(*best, *FindSurplusStage(*best, min_host_count), false);
  SetHosted(*best, stage, true);
  return true;
}

// Every worker with the data is full, so one passes a stage on to a worker without the data.
bool SiteHosting::FreeWorkerWithData() {
  for (const size_t worker : workers_) {
    if (!MayHost(worker, 0) || cluster_.workers[worker].home_stage) continue;
    if (AddHost(*hosting_[worker].rbegin(), 1)) return true;
  }
  return false;
}

void SiteHosting::AssignIdleWorker(size_t worker) {
  std::optional<int> best;
  const auto get_rate = [&](int stage) {
    return host_counts_[stage] /
           (std::max(stages_.quotas[stage], 1) * cluster_.stages[stage].microbatch_work);
  };
  for (const auto& [stage, count] : stages_.min_host_counts) {
    if (MayHost(worker, stage) && (!best || get_rate(stage) < get_rate(*best))) best = stage;
  }
  if (best) SetHosted(worker, *best, true);
}

void SiteHosting::CoverStages() {
  for (const auto& [stage, min_count] : stages_.min_host_counts) {
    if (host_counts_[stage] > 0 || AddHost(stage, 1)) continue;
    if (stage == 0 && FreeWorkerWithData()) AddHost(stage, 1);
  }
  for (const size_t worker : workers_) {
    if (hosting_[worker].empty()) AssignIdleWorker(worker);
  }
  for (size_t stage = 0; stage < host_counts_.size(); ++stage) {
    if (host_counts_[stage] == 0) stages_.quotas[stage] = 0;
  }
}

bool SiteHosting::AddRedundantHosts() {
  bool has_added = false;
  for (const auto& [stage, min_count] : stages_.min_host_counts) {
    if (host_counts_[stage] > 0 && host_counts_[stage] < min_count) {
      has_added |= AddHost(stage, min_count);
    }
  }
  return has_added;
}

// A worker that is full may exchange a stage if it computes nothing.
bool SiteHosting::TryAddReplicas(double deadline_seconds) {
  Packing packing(cluster_, ListHosts(), stages_.quotas, deadline_seconds);
  std::vector<bool> is_contributor(cluster_.workers.size());
  for (const PackedReplica& replica : packing.replicas()) {
    if (replica.microbatch_count > 0) is_contributor[replica.worker] = true;
  }
  const int any_count = std::numeric_limits<int>::max();
  while (!packing.IsComplete()) {
    const std::vector<int>& remaining = packing.remaining_counts();
    const auto stage =
        static_cast<int>(std::max_element(remaining.begin(), remaining.end()) - remaining.begin());
    size_t best = 0;
    int best_count = 0;
    for (const size_t worker : workers_) {
      const int count = packing.CountCapacityAsNewHost(worker, stage);
      if (count > best_count && MayHost(worker, stage) &&
          (!IsFull(worker) || (!is_contributor[worker] && FindSurplusStage(worker, any_count)))) {
        best = worker;
        best_count = count;
      }
    }
    if (best_count == 0) return false;
    if (IsFull(best)) SetHosted(best, *FindSurplusStage(best, any_count), false);
    SetHosted(best, stage, true);
    is_contributor[best] = true;
    packing.AddReplica(best, stage);
  }
  return true;
}

double SiteHosting::CountMissingReplicas(double deadline_seconds) const {
  Hosting hosting = hosting_;
  SiteHosting site(cluster_, stages_, hosting);
  if (!site.TryAddReplicas(deadline_seconds)) return std::numeric_limits<double>::infinity();
  return std::reduce(site.host_counts_.begin(), site.host_counts_.end()) -
         std::reduce(host_counts_.begin(), host_counts_.end());
}

double SiteHosting::FindBestDeadline(double present_seconds) const {
  if (present_seconds == 0) return 0;
  return FindLeastDeadline(present_seconds, [&](double seconds) {
    return std::isfinite(CountMissingReplicas(seconds));
  });
}

// Greedy additions that meet one deadline can miss a longer one, by a microbatch.
void SiteHosting::AddReplicas(double deadline_seconds) {
  while (!TryAddReplicas(deadline_seconds)) deadline_seconds *= kDeadlineTolerance;
}

// The order does not depend on the speeds, so their noise does not change which replica is surplus.
// A required guest stays, or else each replica that is added for speed could replace it.
void SiteHosting::RemoveReplicas(double deadline_seconds) {
  std::vector<size_t> workers = workers_;
  std::stable_sort(workers.begin(), workers.end(), [&](size_t left, size_t right) {
    return hosting_[left].size() > hosting_[right].size();
  });
  for (const size_t worker : workers) {
    for (const int stage : std::set(hosting_[worker])) {
      if (hosting_[worker].size() == 1 || stage == cluster_.workers[worker].home_stage ||
          host_counts_[stage] <= stages_.min_host_counts.at(stage) ||
          IsRequiredGuest(worker, stage)) {
        continue;
      }
      SetHosted(worker, stage, false);
      if (!Packing(cluster_, ListHosts(), stages_.quotas, deadline_seconds).IsComplete()) {
        SetHosted(worker, stage, true);
      }
    }
  }
}

// Returns the deadline, from `best_seconds` on, that is least once the replicas that it needs are
// charged. It is empty if none beats `present_seconds`.
// Where `are_stages_shared` among sites, a further replica also takes part in the sums across the
// links, and lengthens the drain. There half of the gain after the charge must be worthwhile, in
// relation to a measured step.
std::optional<double> FindProfitableDeadline(const ClusterModel& cluster,
                                             const std::vector<SiteHosting>& sites,
                                             double best_seconds, double present_seconds,
                                             bool are_stages_shared) {
  const double replica_seconds = kReplicaCostPart *
                                 std::max(present_seconds, cluster.step_seconds) /
                                 static_cast<double>(cluster.workers.size());
  std::optional<double> deadline_seconds;
  double least_cost_seconds = present_seconds;
  for (double seconds = best_seconds; seconds + replica_seconds < least_cost_seconds;
       seconds *= kDeadlineTolerance) {
    double cost_seconds = seconds;
    for (const SiteHosting& site : sites) {
      cost_seconds += replica_seconds * site.CountMissingReplicas(seconds);
    }
    if (cost_seconds >= least_cost_seconds) continue;
    least_cost_seconds = cost_seconds;
    deadline_seconds = seconds;
  }
  if (least_cost_seconds > (1 - cluster.min_guest_gain) * present_seconds) return std::nullopt;
  if (are_stages_shared &&
      (cluster.step_seconds == 0 ||
       !IsWorthwhileGain(cluster, present_seconds,
                         std::midpoint(present_seconds, least_cost_seconds)))) {
    return std::nullopt;
  }
  return deadline_seconds;
}

}  // namespace

Hosting ChooseHosting(const ClusterModel& cluster, const Hosting& current,
                      bool allows_secondary_stages) {
  Hosting hosting = current;
  for (size_t worker = 0; worker < hosting.size(); ++worker) {
    if (const auto home_stage = cluster.workers[worker].home_stage) {
      hosting[worker].insert(*home_stage);
    }
  }
  const Hosting uncovered = hosting;
  std::vector<SiteHosting> sites;
  for (SiteStages& stages : DivideStagesAmongSites(cluster, hosting, allows_secondary_stages)) {
    sites.emplace_back(cluster, std::move(stages), hosting).CoverStages();
  }
  double seconds = 0;
  double best_seconds = 0;
  for (const SiteHosting& site : sites) {
    const double site_seconds = site.FindDeadline();
    seconds = std::max(seconds, site_seconds);
    if (site_seconds > best_seconds) {
      best_seconds = std::max(best_seconds, site.FindBestDeadline(site_seconds));
    }
  }
  const double least_seconds = kDeadlineTolerance * best_seconds;
  std::optional<double> deadline_seconds;
  // After a fault, spare capacity matters more than the replicas' cost.
  if (cluster.has_large_change || hosting != uncovered ||
      std::ranges::any_of(sites, &SiteHosting::LacksRedundantHosts)) {
    deadline_seconds = least_seconds;
  } else if (IsWorthwhileGain(cluster, seconds, best_seconds)) {
    // Unequal shares of the sites may even out the work without further replicas.
    seconds = std::min(seconds, std::ranges::max(ComputeStageSeconds(
                                    cluster, hosting, ComputeShares(cluster, hosting))));
    if (IsWorthwhileGain(cluster, seconds, best_seconds)) {
      const bool are_stages_shared =
          std::ranges::all_of(ListStageGroups(cluster, hosting),
                              [](const StageGroup& group) { return group.sites.size() > 1; });
      deadline_seconds =
          FindProfitableDeadline(cluster, sites, best_seconds, seconds, are_stages_shared);
    }
  }
  for (SiteHosting& site : sites) {
    if (deadline_seconds) site.AddReplicas(*deadline_seconds);
    site.AddRedundantHosts();
    site.RemoveReplicas(std::max(least_seconds, site.FindDeadline()));
  }
  return hosting;
}

}  // namespace farpipe
