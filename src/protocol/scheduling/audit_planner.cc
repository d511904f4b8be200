#include "protocol/scheduling/audit_planner.h"

#include <tuple>

#include "protocol/commit/audit.h"

namespace farpipe {
namespace {

// Returns the samples of the replicas and of every total, each with the replica that offers it. The
// sample of a lost worker has none.
std::map<Microbatch, const ReplicaView*> ListSamples(const StepEvidence& evidence,
                                                     const StepPlan& plan) {
  std::map<Microbatch, const ReplicaView*> samples;
  for (const ReplicaView* member : plan.members()) {
    const StepProgress* progress = member->FindProgress(plan.step());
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

// Returns the replica that recomputes `sample` for `target`, or null. One that has begun continues.
// Otherwise it is the plan's spare, or the nearest following one of the best rank: in the target's
// site, and not much slower than the target, or it would delay its own next step.
const ReplicaView* FindAuditor(const StageEvidence& evidence, const StageView& view,
                               const StepPlan& plan, const ReplicaView& target, Microbatch sample,
                               const ResultsByWorker& results,
                               MicrobatchSet StepProgress::*started) {
  const Step step = plan.step();
  const ReplicaView* spare = plan.FindSpareAuditor(target);
  const bool has_one_machine = HasOneMachine(evidence);
  const size_t target_index = &target - view.replicas.data();
  const ReplicaView* best = nullptr;
  std::tuple<bool, bool, bool, bool, bool> best_rank;
  for (size_t distance = 1; distance < view.replicas.size(); ++distance) {
    const ReplicaView& replica = view.replicas[(target_index + distance) % view.replicas.size()];
    const auto is_on_its_machine = [&](const auto& entry) {
      return evidence.AreOnOneMachine(entry.first, replica.GetName());
    };
    if (results.contains(replica.GetName()) || !view.IsCurrent(replica, step)) continue;
    const bool adds_machine = std::none_of(results.begin(), results.end(), is_on_its_machine);
    // Between two machines that disagree, a further worker of either is no third vote.
    if (!adds_machine && !has_one_machine) continue;
    const StepProgress* progress = replica.FindProgress(step);
    const std::tuple rank(
        replica.worker_info->DelaysCommits() || replica.worker_info->RespondsSlowly(),
        progress == nullptr || !(progress->*started).Contains(sample), &replica != spare,
        replica.worker_info->site != target.worker_info->site,
        2 * replica.costs.GetTotal() > 3 * target.costs.GetTotal());
    if (best == nullptr || rank < best_rank) {
      best = &replica;
      best_rank = rank;
    }
  }
  return best;
}

}  // namespace

bool AddAuditAssignment(const StageEvidence& evidence, const StageView& view, const StepPlan& plan,
                        std::map<WorkerName, Assignment>& assignment) {
  const Step step = plan.step();
  const StepEvidence* step_evidence = FindOrNull(evidence.steps, step);
  if (step_evidence == nullptr || plan.members().empty()) return false;
  const AuditQuorum quorum(evidence, step);
  const ResultsByWorker no_results;
  bool breaks_tie = false;
  for (const auto& [sample, offering_replica] : ListSamples(*step_evidence, plan)) {
    const ResultsByWorker* found = FindOrNull(step_evidence->results, sample);
    const ResultsByWorker& results = found != nullptr ? *found : no_results;
    if (quorum.IsMetBy(results) && AreUnanimous(results)) continue;
    if (sample.value() >= std::ssize(plan.owners())) continue;
    // The inputs come from the replica that offers the sample, or else from where its owner's do.
    const ReplicaView& target = offering_replica != nullptr
                                    ? *offering_replica
                                    : *plan.members()[plan.owners()[sample.value()]];
    const WorkerName& target_name = target.GetName();
    const Route route = offering_replica != nullptr
                            ? Route{target_name, target_name}
                            : *FindRoute(assignment[target_name].tasks[step].routes, sample);
    const ReplicaView* auditor = results.contains(target_name)
                                     ? FindAuditor(evidence, view, plan, target, sample, results,
                                                   &StepProgress::forward_started)
                                     : &target;
    if (auditor == nullptr) continue;
    assignment[auditor->GetName()]
        .tasks.try_emplace(step, TaskAssignment{.codec_source = target_name, .is_secondary = true})
        .first->second.audits.emplace(sample, route);
    breaks_tie |= !AreUnanimous(results);
  }
  return breaks_tie;
}

bool AddValidationAudits(const StageEvidence& evidence, const StageView& view, const StepPlan& plan,
                         const ValidationAuditOptions& options,
                         std::map<WorkerName, Assignment>& assignment) {
  if (plan.members().empty()) return false;
  const Step step = plan.step();
  const StepEvidence* step_evidence = FindOrNull(evidence.steps, step);
  const AuditQuorum quorum(evidence, step);
  bool breaks_tie = false;
  for (Microbatch group; group < Microbatch(options.group_count); ++group) {
    const ResultsByWorker* results =
        step_evidence != nullptr ? FindOrNull(step_evidence->validation_results, group) : nullptr;
    ResultsByWorker voters = results != nullptr ? *results : ResultsByWorker();
    const bool is_disputed = !AreUnanimous(voters);
    const auto has_enough_voters = [&] {
      return !is_disputed && (options.needs_audit ? quorum.IsMetBy(voters) : !voters.empty());
    };
    if (has_enough_voters()) continue;
    const ReplicaView& sender = *plan.members()[plan.forward_senders()[group.value()]];
    const Route route =
        *FindRoute(assignment[sender.GetName()].tasks[step].validation_routes, group);
    const auto assign_group = [&](const ReplicaView& replica) {
      assignment[replica.GetName()]
          .tasks.try_emplace(step, TaskAssignment{.is_secondary = true})
          .first->second.validation_audits[route]
          .Insert(group);
      breaks_tie |= is_disputed;
    };
    // The sender counts before it has a result, so that its auditor computes at the same time.
    if (voters.try_emplace(sender.GetName()).second) {
      if (options.is_next_stage_finished || is_disputed) assign_group(sender);
      if (has_enough_voters()) continue;
    }
    if (const ReplicaView* auditor = FindAuditor(evidence, view, plan, sender, group, voters,
                                                 &StepProgress::validation_started)) {
      assign_group(*auditor);
    }
  }
  return breaks_tie;
}

}  // namespace farpipe
