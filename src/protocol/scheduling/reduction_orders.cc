#include "protocol/scheduling/reduction_orders.h"

#include "protocol/scheduling/reduction_tree.h"

namespace farpipe {
namespace {

// Prefers a replica that computes, because a standby's state may be late.
WorkerName FindNearestOwner(const Placement* placement, const std::string& site,
                            const Membership& membership) {
  if (placement == nullptr) return "";
  std::vector<bool> is_owner(placement->members.size());
  for (const size_t owner : placement->owners) {
    if (owner < is_owner.size()) is_owner[owner] = true;
  }
  WorkerName nearest;
  for (size_t index = 0; index < is_owner.size(); ++index) {
    const Presence* presence = membership.FindReachable(placement->members[index]);
    if (!is_owner[index] || presence == nullptr) continue;
    if (presence->site == site) return presence->name;
    if (nearest.empty()) nearest = presence->name;
  }
  return nearest;
}

}  // namespace

void AddReductionOrders(const Context& context, const Membership& membership, const StageView& view,
                        const StepPlan& plan, const NeighborPlacements& neighbors,
                        std::vector<MemberOrders>& orders) {
  const std::vector<TreeNode> nodes = BuildReductionTree(
      plan.members(), plan.owners(), plan.share_counts(), view.stage, context.options.thresholds);
  const auto get_presence = [&](const TreeNode& node) -> const Presence& {
    return *plan.members()[node.member]->presence;
  };
  const MicrobatchSet all = MicrobatchSet::CreateFull(context.GetTraining().microbatches);
  const bool spans_sites =
      view.replicas.front().presence->site != view.replicas.back().presence->site;
  // With several roots, a total below one of them does not show that the others can complete
  // theirs.
  const bool has_one_root = std::count_if(nodes.begin(), nodes.end(),
                                          [](const TreeNode& node) { return !node.parent; }) == 1;
  for (const TreeNode& node : nodes) {
    auto& [tasks, reduction] = orders[node.member];
    const Presence& presence = get_presence(node);
    tasks.is_secondary = &node != &nodes.front();
    reduction.plan_version = has_one_root && node.parent ? plan.member_version() : plan.version();
    if (node.feeder) {
      tasks.codec_source = reduction.feedback_source = get_presence(nodes[*node.feeder]).name;
    } else {
      tasks.codec_source = FindNearestOwner(neighbors.upstream, presence.site, membership);
      reduction.feedback_source = FindNearestOwner(neighbors.downstream, presence.site, membership);
    }
    if (node.parent) {
      const TreeNode& parent = nodes[*node.parent];
      reduction.peers.push_back({get_presence(parent).name, all});
      if (get_presence(parent).site != presence.site) {
        reduction.compact = orders[parent.member].reduction.compact = true;
      }
      if (node.subtree.empty()) continue;
      orders[parent.member].reduction.children.push_back({presence.name, node.subtree});
      continue;
    }
    for (const TreeNode& other : nodes) {
      if (other.parent || &other == &node || other.subtree.empty()) continue;
      reduction.peers.push_back({get_presence(other).name, other.subtree});
    }
    // Replicas of other sites that are catching up fetch the root's sum too.
    reduction.compact = spans_sites;
  }
}

}  // namespace farpipe
