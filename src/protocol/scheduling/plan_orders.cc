#include "protocol/scheduling/plan_orders.h"

#include "protocol/scheduling/reduction_orders.h"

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
      if (owner != member && plan.members()[owner]->presence->site == holder.presence->site) {
        holders[microbatch.value()] = member;
      }
    }
  }
  return holders;
}

void AddRoutes(const Context& context, const StageView& view, const StepPlan& plan,
               const NeighborPlacements& neighbors, std::vector<MemberOrders>& orders) {
  const int microbatch_count = context.GetTraining().microbatches;
  const Owners input_holders = FindLocalCopies(plan, &StepProgress::inputs);
  const Owners gradient_holders = FindLocalCopies(plan, &StepProgress::gradients);
  const auto find_source = [&](const Owners& holders, const Placement* placement, int index) {
    return holders[index] != kNoOwner ? plan.members()[holders[index]]->GetName()
                                      : FindOwner(placement, index);
  };
  for (int index = 0; index < microbatch_count; ++index) {
    MemberOrders& owner = orders[plan.owners()[index]];
    const Route route{find_source(input_holders, neighbors.upstream, index),
                      find_source(gradient_holders, neighbors.downstream, index)};
    owner.tasks.routes[route].Insert(Microbatch(index));
    owner.reduction.own.Insert(Microbatch(index));
  }
  if (!context.NeedsValidation(plan.step()) || plan.step() <= view.agreed_step) return;
  for (int index = 0; index < context.GetTraining().validation_microbatches; ++index) {
    const int position = index % microbatch_count;
    orders[plan.forward_senders()[position]].tasks.validation_routes[Microbatch(index)] = {
        FindOwner(neighbors.upstream, position), FindOwner(neighbors.downstream, position)};
  }
}

}  // namespace

std::vector<MemberOrders> CreateMemberOrders(const Context& context, const Membership& membership,
                                             const StageView& view, const StepPlan& plan,
                                             const NeighborPlacements& neighbors) {
  std::vector<MemberOrders> orders(plan.members().size());
  if (orders.empty()) return orders;
  AddRoutes(context, view, plan, neighbors, orders);
  for (size_t member = 0; member < orders.size(); ++member) {
    orders[member].tasks.contribute = !view.IsFinished(plan.step());
    orders[member].tasks.subtract = plan.GetDuplicates(member);
  }
  AddReductionOrders(membership, view, plan, neighbors, orders);
  return orders;
}

}  // namespace farpipe
