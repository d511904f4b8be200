#include "protocol/scheduling/member_assignments.h"

#include "protocol/scheduling/reduction_assignments.h"

namespace farpipe {
namespace {

// Returns an empty name if the owner is unknown.
WorkerName FindOwner(const Placement* placement, size_t microbatch) {
  if (placement == nullptr || microbatch >= placement->owners.size()) return "";
  const size_t owner = placement->owners[microbatch];
  return owner < placement->members.size() ? placement->members[owner] : "";
}

// Returns the holder of each microbatch's message among the other members in its owner's site, or
// kNoOwner. A microbatch that has moved gets it from there, so that it crosses the boundary once.
Owners FindLocalCopies(const StepPlan& plan, MicrobatchSet StepProgress::*messages) {
  Owners holders(plan.owners().size(), kNoOwner);
  for (int member = 0; member < std::ssize(plan.members()); ++member) {
    const ReplicaView& holder = *plan.members()[member];
    const StepProgress* progress = holder.FindProgress(plan.step());
    if (progress == nullptr) continue;
    for (const Microbatch microbatch : (progress->*messages).ListMembers()) {
      const int owner = plan.owners().at(microbatch.value());
      if (owner != member && plan.members()[owner]->worker_info->site == holder.worker_info->site) {
        holders[microbatch.value()] = member;
      }
    }
  }
  return holders;
}

void AddRoutes(const Context& context, const StageView& view, const StepPlan& plan,
               const NeighborPlacements& neighbors, std::vector<MemberAssignment>& assignment) {
  const int microbatch_count = context.GetTraining().microbatches;
  const Owners input_holders = FindLocalCopies(plan, &StepProgress::inputs);
  const Owners gradient_holders = FindLocalCopies(plan, &StepProgress::gradients);
  const auto find_source = [&](const Owners& holders, const Placement* placement, int index) {
    return holders[index] != kNoOwner ? plan.members()[holders[index]]->GetName()
                                      : FindOwner(placement, index);
  };
  for (int index = 0; index < microbatch_count; ++index) {
    MemberAssignment& owner = assignment[plan.owners()[index]];
    const Route route{find_source(input_holders, neighbors.upstream, index),
                      find_source(gradient_holders, neighbors.downstream, index)};
    owner.tasks.routes[route].Insert(Microbatch(index));
    owner.reduction.own.Insert(Microbatch(index));
  }
  if (!context.NeedsValidation(plan.step()) || plan.step() <= view.agreed_step) return;
  for (int index = 0; index < context.GetValidationGroupCount(); ++index) {
    Routes& routes = assignment[plan.forward_senders()[index]].tasks.validation_routes;
    routes[{FindOwner(neighbors.upstream, index)}].Insert(Microbatch(index));
  }
}

}  // namespace

std::vector<MemberAssignment> CreateMemberAssignment(const Context& context,
                                                     const Membership& membership,
                                                     const StageView& view, const StepPlan& plan,
                                                     const NeighborPlacements& neighbors,
                                                     SiteRoots& site_roots) {
  std::vector<MemberAssignment> assignment(plan.members().size());
  if (assignment.empty()) return assignment;
  AddRoutes(context, view, plan, neighbors, assignment);
  for (size_t member = 0; member < assignment.size(); ++member) {
    assignment[member].tasks.contribute = !view.IsFinished(plan.step());
    assignment[member].tasks.subtract = plan.GetDuplicates(member);
  }
  AddReductionAssignment(membership, view, plan, neighbors, site_roots, assignment);
  return assignment;
}

}  // namespace farpipe
