#include "protocol/commit/audit.h"

#include <fmt/format.h>

#include <limits>

#include "protocol/scheduling/catch_up_planner.h"

namespace farpipe {
namespace {

const TaskResult* FindResult(const ReplicaView& replica, Step step, Microbatch microbatch) {
  const StepProgress* progress = replica.FindProgress(step);
  return progress != nullptr ? FindOrNull(progress->results, microbatch) : nullptr;
}

double GetGradientNorm(const StateView& state) {
  const double* norm = FindOrNull(state.info.metrics, "gradient_norm");
  return norm != nullptr ? *norm : 0;
}

// By microbatch, the members that have a result for it.
using ResultHolders = std::multimap<Microbatch, size_t>;

ResultHolders ListResultHolders(const StepPlan& plan) {
  ResultHolders holders;
  for (size_t member = 0; member < plan.members().size(); ++member) {
    const StepProgress* progress = plan.members()[member]->FindProgress(plan.step());
    if (progress == nullptr) continue;
    for (const auto& entry : progress->results) holders.emplace(entry.first, member);
  }
  return holders;
}

// 0 is the best: an auditor in the target's site. One that is much slower than the target would
// delay its own next step, so it ranks behind one that is not.
int RankAuditor(const TaskCosts& auditor, const TaskCosts& target, bool is_remote) {
  const bool is_slow = 2 * auditor.GetTotal() > 3 * target.GetTotal();
  return (is_remote ? 2 : 0) + (is_slow ? 1 : 0);
}

// Returns the other members that dissent and then one that agrees or, failing that, the one to ask
// next.
std::vector<size_t> ListAuditors(const StepPlan& plan, const ResultHolders& holders, size_t target,
                                 Microbatch sample, const TaskResult& result) {
  std::vector<size_t> auditors;
  std::optional<size_t> last;
  for (auto [entry, end] = holders.equal_range(sample); entry != end; ++entry) {
    const size_t member = entry->second;
    if (member == target) continue;
    if (*FindResult(*plan.members()[member], plan.step(), sample) == result) {
      last = member;
    } else {
      auditors.push_back(member);
    }
  }
  if (!last) last = FindNextAuditor(plan.members(), target, plan.step(), sample);
  if (last) auditors.push_back(*last);
  return auditors;
}

void AuditMember(const StepPlan& plan, const ResultHolders& holders, size_t target,
                 Microbatch sample, const TaskResult& result, StepAudit& audit,
                 Findings& findings) {
  const WorkerName& target_name = plan.members()[target]->GetName();
  std::map<Digest, WorkerName> dissenters;  // By their output, among those with the same inputs.
  WorkerName first_dissenter;
  for (const size_t auditor : ListAuditors(plan, holders, target, sample, result)) {
    const ReplicaView& replica = *plan.members()[auditor];
    const TaskResult* repeated = FindResult(replica, plan.step(), sample);
    if (repeated == nullptr) {
      audit.tasks[auditor].push_back({sample, target_name, target_name});
      audit.has_passed = false;
      findings.expects_result = findings.expects_result || !first_dissenter.empty();
      break;
    }
    if (*repeated == result) {
      for (const auto& entry : dissenters) findings.faulty_workers.insert(entry.second);
      break;
    }
    if (first_dissenter.empty()) first_dissenter = replica.GetName();
    if (repeated->inputs == result.inputs &&
        !dissenters.emplace(repeated->outputs, replica.GetName()).second) {
      findings.faulty_workers.insert(target_name);
      break;
    }
  }
  if (first_dissenter.empty()) return;
  audit.has_passed = false;
  findings.AddDispute(plan.step(),
                      fmt::format("workers {} and {} disagree on microbatch {} of step {}",
                                  target_name, first_dissenter, sample, plan.step()));
}

// Whether `step` may commit although `member`, its only current replica, has no auditor. A stage
// that was running on that replica alone goes on while others catch up. It may advance by
// kMaxLagSteps, for which the totals are kept, plus one step for every two that a joiner applies.
// So the lag shrinks however slow the joiner is, and audits resume within 2 * kMaxLagSteps steps.
bool MayCommitUnaudited(const StageView& view, const ReplicaView& member, Step step) {
  if (view.replica_count == 1) return true;
  const std::optional<Step> solo_step = member.holdings->solo_commit_step;
  if (!solo_step) return false;
  Step joiner_step = *solo_step;
  for (const ReplicaView& replica : view.replicas) {
    if (&replica == &member) continue;
    joiner_step = std::max(joiner_step, replica.GetUsableStep(view.base_step).value_or(Step(0)));
  }
  return step - *solo_step <= CatchUpPlanner::kMaxLagSteps + (joiner_step - *solo_step) / 2;
}

}  // namespace

void Findings::AddDispute(Step step, std::string description) {
  if (disputed_step && *disputed_step <= step) return;
  disputed_step = step;
  dispute = std::move(description);
}

std::optional<size_t> FindNextAuditor(std::span<const ReplicaView* const> members, size_t target,
                                      Step step, Microbatch sample) {
  std::optional<size_t> best;
  int best_rank = std::numeric_limits<int>::max();
  for (size_t distance = 1; distance < members.size() && best_rank > 0; ++distance) {
    const size_t index = (target + distance) % members.size();
    const ReplicaView& member = *members[index];
    const bool is_remote = member.presence->site != members[target]->presence->site;
    const int rank = RankAuditor(member.costs, members[target]->costs, is_remote);
    if (rank < best_rank && FindResult(member, step, sample) == nullptr) {
      best = index;
      best_rank = rank;
    }
  }
  return best;
}

StepAudit AuditStep(const Context& context, const StageView& view, const StepPlan& plan,
                    Findings& findings) {
  StepAudit audit;
  const int interval = context.options.settings.audit_every;
  if (interval == 0 || (plan.step().value() - 1) % interval != 0) return audit;
  // Results from different states differ, so they say nothing about who is wrong.
  if (!view.disputes.empty() && view.disputes.begin()->first < plan.step()) return {false};
  const ResultHolders holders = ListResultHolders(plan);
  const bool owners_have_summed = plan.HasOwnTotal(view);
  for (size_t member = 0; member < plan.members().size(); ++member) {
    const StepProgress* progress = plan.members()[member]->FindProgress(plan.step());
    const TaskResult* result = progress != nullptr && progress->sample
                                   ? FindOrNull(progress->results, *progress->sample)
                                   : nullptr;
    if (result != nullptr && plan.members().size() == 1) {
      audit.has_passed = MayCommitUnaudited(view, *plan.members()[member], plan.step());
    } else if (result != nullptr) {
      AuditMember(plan, holders, member, *progress->sample, *result, audit, findings);
    } else if (owners_have_summed && (progress == nullptr || !progress->has_stopped) &&
               ContainsValue(plan.owners(), static_cast<int>(member))) {
      audit.has_passed = false;  // Its report is on the way.
    }
  }
  return audit;
}

void AuditStates(const Context& context, const StageView& view, const Ledger& ledger,
                 Findings& findings) {
  if (view.disputes.empty()) return;
  // Later states differ because their parents do.
  const auto& [step, variants] = *view.disputes.begin();
  std::vector<WorkerName> authors;
  for (const StateView& variant : variants) {
    if (!variant.computed_by.empty()) authors.push_back(variant.computed_by.front());
  }
  findings.AddDispute(step, fmt::format("stage {} has different states after step {} (from {})",
                                        context.options.stage, step, fmt::join(authors, " and ")));
  for (const ReplicaView& replica : view.replicas) {
    if (step > view.base_step && replica.GetUsableStep(view.base_step) < step) {
      findings.expects_result = true;
    }
  }
  const auto count_votes = [&, step = step](const StateView& variant) {
    const bool is_committed =
        ledger.FindRecord(step) != nullptr && ledger.IsValid(variant.info, context.epoch);
    return variant.computed_by.size() + (is_committed ? 1 : 0);
  };
  const auto is_majority = [&](const StateView& variant) { return count_votes(variant) >= 2; };
  if (std::count_if(variants.begin(), variants.end(), is_majority) != 1) return;
  const StateView& majority = *std::find_if(variants.begin(), variants.end(), is_majority);
  if (!ledger.IsValid(majority.info, context.epoch)) return;
  for (const StateView& variant : variants) {
    // A state with another parent or other messages was computed from other inputs.
    if (&variant == &majority || variant.info.parent_digest != majority.info.parent_digest ||
        variant.info.input_boundary_digest != majority.info.input_boundary_digest ||
        variant.info.output_boundary_digest != majority.info.output_boundary_digest) {
      continue;
    }
    // So may one with another gradient norm: its total can hold a faulty replica's gradient. The
    // work is repeated first, so that the audits can find that replica.
    if (context.epoch == Digest() && GetGradientNorm(variant) != GetGradientNorm(majority))
      continue;
    findings.faulty_workers.insert(variant.computed_by.begin(), variant.computed_by.end());
  }
}

}  // namespace farpipe
