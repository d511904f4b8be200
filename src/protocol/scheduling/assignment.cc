#include "protocol/scheduling/assignment.h"

#include "protocol/context.h"

#include <algorithm>
#include <numeric>
#include <queue>

namespace farpipe {
namespace {

constexpr int64_t kMinGainUs = 20'000;
constexpr int64_t kMinGainDivisor = 25;
// At most this part of a site's microbatches counts as the last ones.
constexpr int kMaxLastDivisor = 8;
// 2^32 divided by the golden ratio.
constexpr uint32_t kGoldenRatioStep = 0x9e3779b9;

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
  for (const ReplicaLoad& load : loads) finish_us.push_back(load.delay_us);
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
  using Candidate = std::pair<int64_t, int>;  // The finish time with one more, and the replica.
  std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> candidates;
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

// Whether `owner` is much slower than `other`, or has gradients queued. If not, its started
// microbatches wait for a link or a later stage, and moving them would only send them twice.
bool DelaysStartedWork(const ReplicaLoad& owner, const ReplicaLoad& other) {
  if (IsMuchSlower(owner, other)) return true;
  const StepProgress& progress = *owner.progress;
  const std::vector<Microbatch> arrived =
      progress.gradients.ListMembersExcept(progress.summed, SIZE_MAX);
  return std::count_if(arrived.begin(), arrived.end(), [&](Microbatch microbatch) {
           return progress.assigned.Contains(microbatch) &&
                  !progress.backward_started.Contains(microbatch);
         }) > 2;
}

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

void GiveLastToFastReplicas(std::span<const ReplicaLoad> loads, std::span<const int> replicas,
                            Owners& owners) {
  const ReplicaLoad& fastest =
      loads[*std::min_element(replicas.begin(), replicas.end(), [&](int left, int right) {
        return loads[left].costs.GetTotal() < loads[right].costs.GetTotal();
      })];
  std::vector<int*> slots;
  for (int& owner : owners) {
    if (owner >= replicas.front() && owner <= replicas.back()) slots.push_back(&owner);
  }
  const auto is_slow = [&](const int* owner) { return IsMuchSlower(loads[*owner], fastest); };
  const auto last_count = std::min(std::ssize(replicas), std::ssize(slots) / kMaxLastDivisor);
  auto partner = slots.rbegin() + last_count;
  for (auto slot = slots.rbegin(); slot != slots.rbegin() + last_count; ++slot) {
    if (!is_slow(*slot)) continue;
    partner = std::find_if_not(partner, slots.rend(), is_slow);
    if (partner == slots.rend()) return;
    std::swap(**slot, **partner);
  }
}

void RebalanceOwners(std::span<const ReplicaLoad> loads, std::span<const int> replicas,
                     Owners& owners) {
  std::vector<int64_t> finish_us = EstimateFinishTimes(loads, owners);
  // Each replica's unfinished microbatches. The last is the least advanced and the latest.
  std::vector<std::vector<std::pair<int64_t, int>>> queues(loads.size());
  for (int index = 0; index < static_cast<int>(owners.size()); ++index) {
    const int64_t remaining_us = EstimateRemainingUs(loads[owners[index]], Microbatch(index));
    if (remaining_us > 0) queues[owners[index]].emplace_back(remaining_us, index);
  }
  for (const int replica : replicas) std::sort(queues[replica].begin(), queues[replica].end());
  const auto finishes_next_earlier = [&](int left, int right) {
    return finish_us[left] + loads[left].costs.GetTotal() <
           finish_us[right] + loads[right].costs.GetTotal();
  };
  while (true) {
    int from = kNoOwner;
    for (const int replica : replicas) {
      if (!queues[replica].empty() && (from == kNoOwner || finish_us[replica] > finish_us[from])) {
        from = replica;
      }
    }
    if (from == kNoOwner) return;
    const int to = *std::min_element(replicas.begin(), replicas.end(), finishes_next_earlier);
    const auto [remaining_us, index] = queues[from].back();
    const int64_t cost_us = loads[to].costs.GetTotal();
    const bool is_started = remaining_us < loads[from].costs.GetTotal();
    if (is_started && !DelaysStartedWork(loads[from], loads[to])) return;
    // A started microbatch must also be sent again, and its owner may finish it meanwhile.
    // One more contributor costs an audit.
    const int64_t penalty_us =
        (is_started ? cost_us : 0) + (ContainsValue(owners, to) ? 0 : cost_us);
    if (!IsSignificantGain(finish_us[from], finish_us[to] + cost_us + penalty_us)) return;
    owners[index] = to;
    queues[from].pop_back();
    finish_us[from] -= remaining_us;
    finish_us[to] += cost_us;
  }
}

}  // namespace farpipe
