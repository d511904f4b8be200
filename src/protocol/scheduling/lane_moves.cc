#include "protocol/scheduling/lane_moves.h"

#include "protocol/context.h"

namespace farpipe {
namespace {

// A site must be expected to finish this much later than another before moves begin, so that the
// noise of the measured speeds causes none.
constexpr double kMinImbalance = 1.15;
// A moved microbatch returns after at least this many times its tasks' durations in all stages.
constexpr double kMinPassCount = 1.5;
// The byte budget: at most this part of a step's microbatches moves, so at most this part of one
// boundary's gradients crosses the links.
constexpr int kMaxMovedDivisor = 4;

struct SiteBacklog {
  const std::string* site = nullptr;
  double microbatches_per_second = 0;
  int unfinished_count = 0;
  std::vector<Microbatch> movable;  // Ascending, as replicas run them.

  double EstimateSeconds(int added_count = 0) const {
    return (unfinished_count + added_count) / microbatches_per_second;
  }
};

bool HasGradient(const ReplicaLoad& load, Microbatch microbatch) {
  const StepProgress* progress = load.progress;
  return progress != nullptr &&
         (progress->gradients.Contains(microbatch) || progress->summed.Contains(microbatch) ||
          progress->backward_started.Contains(microbatch));
}

std::vector<SiteBacklog> ListBacklogs(const LanePlan& plan, const Capacities& speeds,
                                      const MicrobatchSet& moved) {
  std::vector<SiteBacklog> backlogs;
  for (const auto& [site, capacity] : speeds) {
    SiteBacklog& backlog =
        backlogs.emplace_back(SiteBacklog{&site, capacity.microbatches_per_second});
    for (int index = 0; index < std::ssize(plan.owners); ++index) {
      const int owner = plan.owners[index];
      if (*plan.sites[owner] != site) continue;
      const Microbatch microbatch(index);
      if (HasGradient(plan.loads[owner], microbatch)) continue;
      ++backlog.unfinished_count;
      if (!moved.Contains(microbatch)) backlog.movable.push_back(microbatch);
    }
  }
  return backlogs;
}

}  // namespace

void ExtendLaneMoves(const LanePlan& plan, const Capacities& speeds, int stage_count,
                     LaneMoves& moves) {
  MicrobatchSet moved;
  for (const auto& entry : moves) moved.InsertAll(entry.second);
  std::vector<SiteBacklog> backlogs = ListBacklogs(plan, speeds, moved);
  if (backlogs.empty()) return;
  const auto finishes_earlier = [](const SiteBacklog& left, const SiteBacklog& right) {
    return left.EstimateSeconds() < right.EstimateSeconds();
  };
  const auto fastest = std::min_element(
      plan.loads.begin(), plan.loads.end(),
      [](auto& left, auto& right) { return left.costs.GetTotal() < right.costs.GetTotal(); });
  const double min_seconds =
      1e-6 * kMinPassCount * stage_count * static_cast<double>(fastest->costs.GetTotal());
  double min_imbalance = kMinImbalance;
  for (int count = moved.size(); count < std::ssize(plan.owners) / kMaxMovedDivisor; ++count) {
    const auto [to, from] = std::minmax_element(backlogs.begin(), backlogs.end(), finishes_earlier);
    if (from->movable.empty() ||
        from->EstimateSeconds() <= min_imbalance * std::max(to->EstimateSeconds(1), min_seconds)) {
      return;
    }
    moves[*to->site].Insert(from->movable.back());
    from->movable.pop_back();
    --from->unfinished_count;
    ++to->unfinished_count;
    min_imbalance = 1;
  }
}

void ApplyLaneMoves(const LanePlan& plan, std::span<const Lane> lanes, const LaneMoves& moves) {
  for (const Lane& lane : lanes) {
    const std::string& site = *plan.sites[lane.replicas.front()];
    const MicrobatchSet* moved = FindOrNull(moves, site);
    if (moved == nullptr) continue;
    Lane arrivals{lane.replicas};
    for (const Microbatch microbatch : moved->ListMembers()) {
      int& owner = plan.owners.at(microbatch.value());
      if (owner == kNoOwner ||
          (*plan.sites[owner] != site && !HasGradient(plan.loads[owner], microbatch))) {
        owner = kNoOwner;
        arrivals.microbatches.push_back(microbatch.value());
      }
    }
    AssignOrphans(plan.loads, arrivals, plan.owners);
  }
}

}  // namespace farpipe
