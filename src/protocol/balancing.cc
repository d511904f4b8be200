#include "protocol/balancing.h"

#include <algorithm>
#include <numeric>
#include <queue>

namespace farpipe {
namespace {

constexpr int64_t kMinGainUs = 20'000;
constexpr int64_t kMinGainDivisor = 25;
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

int FindEarliestFinisher(std::span<const ReplicaLoad> loads, std::span<const int64_t> finish_us) {
  size_t best = 0;
  for (size_t index = 1; index < loads.size(); ++index) {
    if (finish_us[index] + loads[index].costs.GetTotal() <
        finish_us[best] + loads[best].costs.GetTotal()) {
      best = index;
    }
  }
  return static_cast<int>(best);
}

}  // namespace

std::vector<int> CountShares(std::span<const ReplicaLoad> loads, int microbatch_count) {
  using Candidate = std::pair<int64_t, size_t>;  // The finish time with one more, and the replica.
  std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> candidates;
  for (size_t index = 0; index < loads.size(); ++index) {
    candidates.emplace(loads[index].delay_us + loads[index].costs.GetTotal(), index);
  }
  std::vector<int> counts(loads.size());
  for (int dealt_count = 0; dealt_count < microbatch_count; ++dealt_count) {
    const auto [finish_us, index] = candidates.top();
    candidates.pop();
    ++counts[index];
    candidates.emplace(finish_us + loads[index].costs.GetTotal(), index);
  }
  return counts;
}

Owners DealMicrobatches(std::span<const ReplicaLoad> loads, int microbatch_count) {
  std::vector<uint32_t> order(microbatch_count);
  std::iota(order.begin(), order.end(), 0U);
  std::sort(order.begin(), order.end(), [](uint32_t left, uint32_t right) {
    return left * kGoldenRatioStep < right * kGoldenRatioStep;
  });
  Owners owners(microbatch_count);
  auto next = order.begin();
  const std::vector<int> counts = CountShares(loads, microbatch_count);
  for (int replica = 0; replica < static_cast<int>(counts.size()); ++replica) {
    for (int count = 0; count < counts[replica]; ++count) owners[*next++] = replica;
  }
  return owners;
}

int64_t EstimateFinishUs(std::span<const ReplicaLoad> loads, const Owners& owners) {
  const std::vector<int64_t> finish_us = EstimateFinishTimes(loads, owners);
  int64_t last_us = 0;
  for (const int owner : owners) last_us = std::max(last_us, finish_us.at(owner));
  return last_us;
}

bool IsSignificantGain(int64_t current_us, int64_t candidate_us) {
  return current_us - candidate_us > kMinGainUs + current_us / kMinGainDivisor;
}

void AssignOrphans(std::span<const ReplicaLoad> loads, Owners& owners) {
  std::vector<int64_t> finish_us = EstimateFinishTimes(loads, owners);
  for (int& owner : owners) {
    if (owner != kNoOwner) continue;
    owner = FindEarliestFinisher(loads, finish_us);
    finish_us[owner] += loads[owner].costs.GetTotal();
  }
}

void RebalanceOwners(std::span<const ReplicaLoad> loads, Owners& owners) {
  std::vector<int64_t> finish_us = EstimateFinishTimes(loads, owners);
  // Each replica's unfinished microbatches. The last is the least advanced and the latest.
  std::vector<std::vector<std::pair<int64_t, int>>> queues(loads.size());
  for (int index = 0; index < static_cast<int>(owners.size()); ++index) {
    const int64_t remaining_us = EstimateRemainingUs(loads[owners[index]], Microbatch(index));
    if (remaining_us > 0) queues[owners[index]].emplace_back(remaining_us, index);
  }
  for (auto& queue : queues) std::sort(queue.begin(), queue.end());
  while (true) {
    int from = kNoOwner;
    for (int replica = 0; replica < static_cast<int>(loads.size()); ++replica) {
      if (!queues[replica].empty() && (from == kNoOwner || finish_us[replica] > finish_us[from])) {
        from = replica;
      }
    }
    if (from == kNoOwner) return;
    const int to = FindEarliestFinisher(loads, finish_us);
    const auto [remaining_us, index] = queues[from].back();
    const int64_t cost_us = loads[to].costs.GetTotal();
    // A started microbatch must also be sent again, and its owner may finish it meanwhile.
    const int64_t penalty_us = remaining_us < loads[from].costs.GetTotal() ? cost_us : 0;
    if (!IsSignificantGain(finish_us[from], finish_us[to] + cost_us + penalty_us)) return;
    owners[index] = to;
    queues[from].pop_back();
    finish_us[from] -= remaining_us;
    finish_us[to] += cost_us;
  }
}

}  // namespace farpipe
