#include "protocol/scheduling/assignment.h"

#include "protocol/context.h"

#include <algorithm>
#include <numeric>
#include <queue>

namespace farpipe {
namespace {

constexpr int64_t kMinGainUs = 20'000;
constexpr int64_t kMinGainDivisor = 12;
// A microbatch that changes its site in one stage crosses a link four times, on connections that
// were idle and at a time when sums fill the link.
constexpr int64_t kSiteChangeUs = 900'000;
constexpr int64_t kLargeDelayMicrobatchCount = 4;
// Ranks a replica behind all that accept work.
constexpr int64_t kRefusalUs = int64_t{1} << 56;
// 2^32 divided by the golden ratio.
constexpr uint32_t kGoldenRatioStep = 0x9e3779b9;

// A replica's finish time with one more microbatch, and the replica.
using Candidate = std::pair<int64_t, int>;
using CandidateQueue = std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>>;

int64_t EstimateRemainingUs(const ReplicaLoad& load, Microbatch microbatch) {
  const StepProgress* progress = load.progress;
  if (progress == nullptr) return load.costs.GetTotal();
  if (progress->summed.Contains(microbatch)) return 0;
  if (progress->backward_started.Contains(microbatch)) return load.costs.weight_gradient_us;
  return load.costs.GetTotal() -
         (progress->forward_started.Contains(microbatch) ? load.costs.forward_us : 0);
}

// Returns each replica's remaining time, including its delay.
std::vector<int64_t> EstimateFinishTimes(std::span<const ReplicaLoad> loads, const Owners& owners) {
  std::vector<int64_t> finish_us;
  for (const ReplicaLoad& load : loads) {
    finish_us.push_back(load.delay_us + (load.accepts_work ? 0 : kRefusalUs));
  }
  for (int index = 0; index < static_cast<int>(owners.size()); ++index) {
    const int owner = owners[index];
    if (owner != kNoOwner) finish_us[owner] += EstimateRemainingUs(loads[owner], Microbatch(index));
  }
  return finish_us;
}

// Returns how many of `count` further microbatches each replica takes, and when the last finishes.
std::pair<std::vector<int>, int64_t> CountShares(std::span<const ReplicaLoad> loads,
                                                 std::span<const int> replicas,
                                                 std::span<const int64_t> finish_us, size_t count) {
  CandidateQueue candidates;
  for (const int replica : replicas) {
    candidates.emplace(finish_us[replica] + loads[replica].costs.GetTotal(), replica);
  }
  std::vector<int> shares(loads.size());
  int64_t last_us = 0;
  for (size_t assigned_count = 0; assigned_count < count; ++assigned_count) {
    const int replica = candidates.top().second;
    last_us = candidates.top().first;
    candidates.pop();
    ++shares[replica];
    candidates.emplace(last_us + loads[replica].costs.GetTotal(), replica);
  }
  return {std::move(shares), last_us};
}

// Returns the fewest replicas that finish `count` more microbatches by `deadline_us`. Each further
// one would only add a sum to the reduction.
std::vector<int> SelectContributors(std::span<const ReplicaLoad> loads, std::vector<int> replicas,
                                    std::span<const int64_t> finish_us, size_t count,
                                    int64_t deadline_us) {
  const auto get_capacity = [&](int replica) {
    return std::max<int64_t>(deadline_us - finish_us[replica], 0) / loads[replica].costs.GetTotal();
  };
  std::stable_sort(replicas.begin(), replicas.end(),
                   [&](int left, int right) { return get_capacity(left) > get_capacity(right); });
  size_t selected_count = 0;
  for (size_t capacity = 0; capacity < count; ++selected_count) {
    capacity += get_capacity(replicas.at(selected_count));
  }
  replicas.resize(selected_count);
  return replicas;
}

// Whether a gain from `current_us` to `candidate_us` exceeds the noise of the measurements.
bool IsSignificantGain(int64_t current_us, int64_t candidate_us) {
  return current_us - candidate_us > kMinGainUs + current_us / kMinGainDivisor;
}

bool IsMuchSlower(const ReplicaLoad& replica, const ReplicaLoad& other) {
  return 2 * replica.costs.GetTotal() > 3 * other.costs.GetTotal();
}

// Whether `owner` is much slower than `other`, has far more work in other stages, or has gradients
// queued. If not, its started microbatches wait for a link or a later stage, and moving them would
// only send them twice.
bool DelaysStartedWork(const ReplicaLoad& owner, const ReplicaLoad& other) {
  if (IsMuchSlower(owner, other) ||
      owner.delay_us - other.delay_us > kLargeDelayMicrobatchCount * other.costs.GetTotal()) {
    return true;
  }
  const StepProgress& progress = *owner.progress;
  const std::vector<Microbatch> arrived =
      progress.gradients.ListMembersExcept(progress.summed, SIZE_MAX);
  return std::count_if(arrived.begin(), arrived.end(), [&](Microbatch microbatch) {
           return progress.assigned.Contains(microbatch) &&
                  !progress.backward_started.Contains(microbatch);
         }) > 2;
}

int64_t CountCommonStages(const ReplicaLoad& left, const ReplicaLoad& right) {
  return std::count_if(left.hosted_stages.begin(), left.hosted_stages.end(),
                       [&](Stage stage) { return ContainsValue(right.hosted_stages, stage); });
}

// One round of moves away from `replicas`.
class Mover {
 public:
  Mover(std::span<const ReplicaLoad> loads, std::span<const int> replicas, Owners& owners)
      : loads_(loads),
        replicas_(replicas),
        owners_(owners),
        finish_us_(EstimateFinishTimes(loads, owners)),
        queues_(loads.size()),
        has_unreported_move_(loads.size()) {
    for (int index = 0; index < std::ssize(owners); ++index) {
      const int64_t remaining_us = EstimateRemainingUs(loads[owners[index]], Microbatch(index));
      const MicrobatchSet* pinned = loads[owners[index]].pinned;
      if (remaining_us > 0 && (pinned == nullptr || !pinned->Contains(Microbatch(index)))) {
        queues_[owners[index]].emplace_back(remaining_us, index);
      }
      const StepProgress* progress = loads[owners[index]].progress;
      if (progress != nullptr && !progress->assigned.Contains(Microbatch(index))) {
        has_unreported_move_[owners[index]] = true;
      }
    }
    for (const int replica : replicas) std::sort(queues_[replica].begin(), queues_[replica].end());
  }

  // Returns the last replica to finish among those with unfinished microbatches, or kNoOwner.
  int FindSource() const {
    int source = kNoOwner;
    for (const int replica : replicas_) {
      if (queues_[replica].empty()) continue;
      if (source == kNoOwner || finish_us_[replica] > finish_us_[source]) source = replica;
    }
    return source;
  }

  int FindTarget(std::span<const int> replicas) const {
    return *std::min_element(replicas.begin(), replicas.end(), [&](int left, int right) {
      return finish_us_[left] + loads_[left].costs.GetTotal() <
             finish_us_[right] + loads_[right].costs.GetTotal();
    });
  }

  // Returns the least advanced and latest microbatch of `source` that `is_selected`.
  template <typename Predicate>
  std::optional<int> FindMicrobatch(int source, Predicate is_selected) const {
    for (auto entry = queues_[source].rbegin(); entry != queues_[source].rend(); ++entry) {
      if (is_selected(entry->second)) return entry->second;
    }
    return std::nullopt;
  }

  // Moves `microbatch` if that gains more than `penalty_us`, and returns whether it did.
  bool TryMove(int microbatch, int target, int64_t penalty_us) {
    const int source = owners_[microbatch];
    const int64_t remaining_us = EstimateRemainingUs(loads_[source], Microbatch(microbatch));
    const int64_t cost_us = loads_[target].costs.GetTotal();
    // The leaders of all stages that both host see the same imbalance, so each corrects its part,
    // and then waits for reports that include the others' moves.
    const int64_t leader_count = CountCommonStages(loads_[source], loads_[target]);
    if (leader_count > 1 && (has_unreported_move_[source] || has_unreported_move_[target])) {
      return false;
    }
    penalty_us += (leader_count - 1) * cost_us;
    // A started microbatch must also be sent again, and its owner may finish it meanwhile.
    if (remaining_us < loads_[source].costs.GetTotal()) {
      if (!DelaysStartedWork(loads_[source], loads_[target])) return false;
      penalty_us += cost_us;
    }
    // One more contributor costs an audit.
    if (!ContainsValue(owners_, target)) penalty_us += cost_us;
    if (!IsSignificantGain(finish_us_[source], finish_us_[target] + cost_us + penalty_us)) {
      return false;
    }
    owners_[microbatch] = target;
    std::erase(queues_[source], std::pair(remaining_us, microbatch));
    finish_us_[source] -= leader_count * remaining_us;
    finish_us_[target] += leader_count * cost_us;
    return true;
  }

 private:
  std::span<const ReplicaLoad> loads_;
  std::span<const int> replicas_;
  Owners& owners_;
  std::vector<int64_t> finish_us_;
  // Each replica's unfinished microbatches, by remaining time and index.
  std::vector<std::vector<std::pair<int64_t, int>>> queues_;
  std::vector<bool> has_unreported_move_;
};

}  // namespace

std::vector<int> CreateAssignmentOrder(int microbatch_count) {
  std::vector<int> order(microbatch_count);
  std::iota(order.begin(), order.end(), 0);
  std::sort(order.begin(), order.end(), [](uint32_t left, uint32_t right) {
    return left * kGoldenRatioStep < right * kGoldenRatioStep;
  });
  return order;
}

void AssignUnowned(std::span<const ReplicaLoad> loads, std::span<const int> replicas,
                   std::span<const int> microbatches, Owners& owners) {
  const size_t count = microbatches.size();
  const std::vector<int64_t> finish_us = EstimateFinishTimes(loads, owners);
  const int64_t deadline_us = CountShares(loads, replicas, finish_us, count).second;
  const std::vector<int> contributors =
      SelectContributors(loads, {replicas.begin(), replicas.end()}, finish_us, count, deadline_us);
  const std::vector<int> shares = CountShares(loads, contributors, finish_us, count).first;
  auto next = microbatches.begin();
  for (const int replica : replicas) {
    for (int index = 0; index < shares[replica]; ++index) owners[*next++] = replica;
  }
}

void MoveWithinSite(std::span<const ReplicaLoad> loads, std::span<const int> replicas,
                    bool needs_overload, Owners& owners) {
  if (replicas.size() < 2) return;
  std::vector<int> sources(replicas.begin(), replicas.end());
  std::erase_if(sources,
                [&](int replica) { return needs_overload && !loads[replica].is_overloaded; });
  Mover mover(loads, sources, owners);
  for (int source = mover.FindSource(); source != kNoOwner; source = mover.FindSource()) {
    const int microbatch = *mover.FindMicrobatch(source, [](int) { return true; });
    if (!mover.TryMove(microbatch, mover.FindTarget(replicas), 0)) return;
  }
}

void MoveAcrossSites(std::span<const ReplicaLoad> loads, std::span<const std::vector<int>> sites,
                     std::span<const int> upstream_sites, bool awaits_upstream, Owners& owners) {
  std::vector<int> targets;
  std::vector<int> sources;
  std::vector<int> replica_sites(loads.size(), kNoSite);
  for (int site = 0; site < std::ssize(sites); ++site) {
    for (const int replica : sites[site]) {
      replica_sites[replica] = site;
      targets.push_back(replica);
      if (loads[replica].is_overloaded) sources.push_back(replica);
    }
  }
  Mover mover(loads, sources, owners);
  for (int source = mover.FindSource(); source != kNoOwner; source = mover.FindSource()) {
    const std::optional<int> follower = mover.FindMicrobatch(source, [&](int index) {
      return upstream_sites[index] != kNoSite && upstream_sites[index] != replica_sites[source];
    });
    if (follower &&
        mover.TryMove(*follower, mover.FindTarget(sites[upstream_sites[*follower]]), 0)) {
      continue;
    }
    const std::optional<int> microbatch = mover.FindMicrobatch(source, [&](int index) {
      return !awaits_upstream || upstream_sites[index] != replica_sites[source];
    });
    if (!microbatch || !mover.TryMove(*microbatch, mover.FindTarget(targets), kSiteChangeUs))
      return;
  }
}

void AssignSpareAuditors(std::span<const ReplicaLoad> loads, std::span<const int> replicas,
                         const Owners& owners, int64_t max_duration_us, std::span<int> auditors) {
  std::vector<bool> is_owner(loads.size());
  for (const int owner : owners) is_owner[owner] = true;
  CandidateQueue spares;
  for (const int replica : replicas) {
    const ReplicaLoad& load = loads[replica];
    if (!is_owner[replica] && load.accepts_work && load.hosted_stages.size() == 1) {
      spares.emplace(load.costs.GetTotal(), replica);
    }
  }
  for (const int replica : replicas) {
    if (!is_owner[replica] || spares.empty() || spares.top().first > max_duration_us) continue;
    const auto [finish_us, spare] = spares.top();
    spares.pop();
    spares.emplace(finish_us + loads[spare].costs.GetTotal(), spare);
    auditors[replica] = spare;
  }
}

}  // namespace farpipe
