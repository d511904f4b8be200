#include "protocol/scheduling/audit_planner.h"

#include <limits>

#include "protocol/commit/audit.h"
#include "protocol/commit/commit_rule.h"

namespace farpipe {
namespace {

// 0 is the best: an auditor in the target's site. One that is much slower than the target would
// delay its own next step, so it ranks behind one that is not.
int RankAuditor(const TaskCosts& auditor, const TaskCosts& target, bool is_remote) {
  const bool is_slow = 2 * auditor.GetTotal() > 3 * target.GetTotal();
  return (is_remote ? 2 : 0) + (is_slow ? 1 : 0);
}

// Returns the samples of the members and of every total, each with the member that offers it. The
// sample of a lost worker has none.
std::map<Microbatch, std::optional<size_t>> ListSamples(const StepEvidence& evidence,
                                                        const StepPlan& plan) {
  std::map<Microbatch, std::optional<size_t>> samples;
  for (size_t member = 0; member < plan.members().size(); ++member) {
    const StepProgress* progress = plan.members()[member]->FindProgress(plan.step());
    if (progress != nullptr && progress->sample) samples.try_emplace(*progress->sample, member);
  }
  for (const auto& [digest, state] : evidence.states) {
    const SumProvenance* previous = nullptr;
    for (const auto& [worker, inputs] : state.authors) {
      if (previous != nullptr && *previous == inputs.total) continue;
      previous = &inputs.total;
      for (const Microbatch sample : inputs.total.samples) samples.try_emplace(sample);
    }
  }
  return samples;
}

}  // namespace

std::optional<size_t> FindNextAuditor(std::span<const ReplicaView* const> members, size_t target,
                                      const ResultsByWorker& results) {
  std::optional<size_t> best;
  int best_rank = std::numeric_limits<int>::max();
  for (size_t distance = 1; distance < members.size() && best_rank > 0; ++distance) {
    const size_t index = (target + distance) % members.size();
    const ReplicaView& member = *members[index];
    const bool is_remote = member.presence->site != members[target]->presence->site;
    const int rank = RankAuditor(member.costs, members[target]->costs, is_remote);
    if (rank < best_rank && !results.contains(member.GetName())) {
      best = index;
      best_rank = rank;
    }
  }
  return best;
}

bool AddAuditOrders(const StageEvidence& evidence, const StepPlan& plan,
                    std::vector<MemberOrders>& orders) {
  const StepEvidence* step = FindOrNull(evidence.steps, plan.step());
  if (step == nullptr || orders.empty()) return false;
  const WorkerName* unaudited_replica = FindUnauditedReplica(evidence, plan.step());
  const ResultsByWorker no_results;
  bool breaks_tie = false;
  for (const auto& [sample, offering_member] : ListSamples(*step, plan)) {
    const ResultsByWorker* found = FindOrNull(step->results, sample);
    const ResultsByWorker& results = found != nullptr ? *found : no_results;
    if (HasEnoughVotes(results, unaudited_replica) && AreUnanimous(results)) continue;
    if (sample.value() >= std::ssize(plan.owners())) continue;
    // The inputs come from the member that offers the sample, or else from where its owner's do.
    const size_t target = offering_member.value_or(plan.owners()[sample.value()]);
    const WorkerName& target_name = plan.members()[target]->GetName();
    const Route route = offering_member ? Route{target_name, target_name}
                                        : *FindRoute(orders[target].tasks.routes, sample);
    const std::optional<size_t> auditor =
        results.contains(target_name) ? FindNextAuditor(plan.members(), target, results) : target;
    if (!auditor) continue;
    orders[*auditor].tasks.audits.emplace(sample, route);
    breaks_tie |= !AreUnanimous(results);
  }
  return breaks_tie;
}

}  // namespace farpipe
