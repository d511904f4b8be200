#include "protocol/scheduling/packing.h"

#include <algorithm>
#include <utility>

namespace farpipe {
namespace {

constexpr double kDeadlinePrecision = 1.002;

}  // namespace

std::vector<PackedReplica> ListReplicas(const ClusterModel& cluster, const Hosting& hosting,
                                        size_t begin, size_t end) {
  std::vector<PackedReplica> replicas;
  for (size_t worker = begin; worker < end; ++worker) {
    for (const int stage : hosting[worker]) replicas.push_back({worker, stage});
  }
  std::stable_sort(replicas.begin(), replicas.end(), [&](const auto& left, const auto& right) {
    return cluster.workers[left.worker].speed > cluster.workers[right.worker].speed;
  });
  return replicas;
}

// A worker with one unfinished stage gives it all that it needs, which can harm no other stage.
Packing::Packing(const ClusterModel& cluster, std::vector<PackedReplica> replicas,
                 std::vector<int> quotas, double deadline_seconds)
    : cluster_(cluster),
      replicas_(std::move(replicas)),
      remaining_counts_(std::move(quotas)),
      deadline_seconds_(deadline_seconds),
      work_(cluster.workers.size()) {
  std::vector<PackedReplica*> open;
  std::vector<int> open_counts(cluster.workers.size());
  for (PackedReplica& replica : replicas_) {
    work_[replica.worker] += cluster.stages[replica.stage].update_work;
    ++open_counts[replica.worker];
    open.push_back(&replica);
  }
  const PackedReplica* contended = nullptr;
  while (!open.empty()) {
    const size_t closed_count = std::erase_if(open, [&](PackedReplica* replica) {
      if (open_counts[replica->worker] > 1 && remaining_counts_[replica->stage] > 0 &&
          replica != contended) {
        return false;
      }
      Fill(*replica);
      --open_counts[replica->worker];
      return true;
    });
    if (closed_count == 0) contended = SelectContendedReplica(open);
  }
}

// The stage with the least slack takes the worker whose other stages have the most.
PackedReplica* Packing::SelectContendedReplica(const std::vector<PackedReplica*>& open) const {
  std::vector<int> host_counts(cluster_.stages.size());
  std::vector<double> slack_work(cluster_.stages.size());
  for (const PackedReplica* replica : open) {
    const int stage = replica->stage;
    const int needed_count = host_counts[stage]++ == 0 ? remaining_counts_[stage] : 0;
    slack_work[stage] += (CountCapacity(replica->worker, stage, 0) - needed_count) *
                         cluster_.stages[stage].microbatch_work;
  }
  const auto get_rank = [&](const PackedReplica* replica) {
    return std::pair(host_counts[replica->stage] > 1, slack_work[replica->stage]);
  };
  const int stage = (*std::min_element(open.begin(), open.end(), [&](auto* left, auto* right) {
                      return get_rank(left) < get_rank(right);
                    }))->stage;
  std::vector<double> other_slack(work_.size(), std::numeric_limits<double>::max());
  for (const PackedReplica* replica : open) {
    double& slack = other_slack[replica->worker];
    if (replica->stage != stage) slack = std::min(slack, slack_work[replica->stage]);
  }
  return *std::max_element(open.begin(), open.end(), [&](auto* left, auto* right) {
    return std::pair(left->stage == stage, other_slack[left->worker]) <
           std::pair(right->stage == stage, other_slack[right->worker]);
  });
}

int Packing::CountCapacity(size_t worker, int stage, double update_work) const {
  const double microbatch_work = cluster_.stages[stage].microbatch_work;
  if (microbatch_work == 0) return cluster_.microbatch_count;
  const double free_work =
      deadline_seconds_ * cluster_.workers[worker].speed - work_[worker] - update_work;
  return static_cast<int>(std::clamp<double>(free_work / microbatch_work - cluster_.audits_per_step,
                                             0, cluster_.microbatch_count));
}

int Packing::CountCapacityAsNewHost(size_t worker, int stage) const {
  return CountCapacity(worker, stage, cluster_.stages[stage].update_work);
}

void Packing::Fill(PackedReplica& replica) {
  int& remaining_count = remaining_counts_[replica.stage];
  const int count = std::min(CountCapacity(replica.worker, replica.stage, 0), remaining_count);
  replica.microbatch_count = count;
  remaining_count -= count;
  if (count == 0) return;
  work_[replica.worker] +=
      (count + cluster_.audits_per_step) * cluster_.stages[replica.stage].microbatch_work;
}

void Packing::AddReplica(size_t worker, int stage) {
  work_[worker] += cluster_.stages[stage].update_work;
  Fill(replicas_.emplace_back(PackedReplica{worker, stage}));
}

bool Packing::IsComplete() const {
  return std::all_of(remaining_counts_.begin(), remaining_counts_.end(),
                     [](int count) { return count == 0; });
}

double FindLeastDeadline(double initial_seconds, const std::function<bool(double)>& is_feasible) {
  double lower_seconds = 0;
  double upper_seconds = initial_seconds;
  while (!is_feasible(upper_seconds))
    lower_seconds = std::exchange(upper_seconds, 2 * upper_seconds);
  while (upper_seconds > kDeadlinePrecision * lower_seconds) {
    const double seconds = (lower_seconds + upper_seconds) / 2;
    (is_feasible(seconds) ? upper_seconds : lower_seconds) = seconds;
  }
  return upper_seconds;
}

double FindLeastDeadline(const ClusterModel& cluster, const std::vector<PackedReplica>& replicas,
                         const std::vector<int>& quotas) {
  double work = 0;
  double speed = 0;
  for (size_t stage = 0; stage < quotas.size(); ++stage) {
    work += quotas[stage] * cluster.stages[stage].microbatch_work;
  }
  if (work == 0) return 0;
  for (const PackedReplica& replica : replicas) speed += cluster.workers[replica.worker].speed;
  return FindLeastDeadline(work / speed, [&](double seconds) {
    return Packing(cluster, replicas, quotas, seconds).IsComplete();
  });
}

}  // namespace farpipe
