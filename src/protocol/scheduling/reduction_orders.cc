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

// A replica that has no share, or is slow, merges nothing unless its whole group is like it.
constexpr double kMinWeight = 1e-3;

std::vector<TreeMember> ListTreeMembers(const StepPlan& plan,
                                        std::span<const MemberOrders> orders) {
  std::vector<TreeMember> members;
  members.reserve(orders.size());
  for (size_t member = 0; member < orders.size(); ++member) {
    const Presence& presence = *plan.members()[member]->presence;
    const double weight = plan.share_counts()[member] + kMinWeight;
    members.push_back({presence.site, presence.IsSlow() ? kMinWeight * weight : weight,
                       orders[member].reduction.own});
  }
  return members;
}

// Appends one shard to the orders of each member. Returns the number of roots that have a sum.
size_t AddShardOrders(const StepPlan& plan, const ReductionTree& tree, bool spans_sites,
                      std::vector<MemberOrders>& orders) {
  const auto get_presence = [&](size_t member) -> const Presence& {
    return *plan.members()[member]->presence;
  };
  std::vector<SumSource> roots;
  for (size_t member = 0; member < tree.size(); ++member) {
    orders[member].reduction.shards.emplace_back();
    const auto& [parent, subtree] = tree[member];
    if (!parent && !subtree.empty()) roots.push_back({get_presence(member).name, subtree});
  }
  for (size_t member = 0; member < tree.size(); ++member) {
    const auto& [parent, subtree] = tree[member];
    const Presence& presence = get_presence(member);
    ShardOrders& node = orders[member].reduction.shards.back();
    if (!parent) {
      node.peers = roots;
      std::erase_if(node.peers,
                    [&](const SumSource& root) { return root.worker == presence.name; });
      // Replicas of other sites that are catching up fetch the root's sum too.
      node.compact = spans_sites;
      continue;
    }
    node.parent = get_presence(*parent).name;
    node.compact = get_presence(*parent).site != presence.site;
    if (subtree.empty()) continue;
    orders[*parent].reduction.shards.back().children.push_back({presence.name, subtree});
  }
  return roots.size();
}

}  // namespace

void AddReductionOrders(const Membership& membership, const StageView& view, const StepPlan& plan,
                        const NeighborPlacements& neighbors, std::vector<MemberOrders>& orders) {
  const std::vector<TreeMember> members = ListTreeMembers(plan, orders);
  const std::vector<std::optional<size_t>> broadcast_parents = BuildBroadcastTree(members);
  const bool spans_sites =
      view.replicas.front().presence->site != view.replicas.back().presence->site;
  // With several roots, a total below one of them does not show that the others can complete
  // theirs.
  bool has_one_root = true;
  // A later step's trees would only be revised before they are used.
  if (plan.has_started() || plan.step() <= view.front_step + 1) {
    for (const ReductionTree& tree : BuildReductionTrees(members, broadcast_parents, view.stage)) {
      has_one_root &= AddShardOrders(plan, tree, spans_sites, orders) == 1;
    }
  }
  bool has_primary = false;
  for (size_t member = 0; member < members.size(); ++member) {
    auto& [tasks, reduction] = orders[member];
    reduction.plan_version = has_one_root ? plan.member_version() : plan.version();
    const std::optional<size_t> parent = broadcast_parents[member];
    tasks.is_secondary = parent || std::exchange(has_primary, true);
    if (parent) {
      tasks.codec_source = reduction.feedback_source = plan.members()[*parent]->GetName();
    } else {
      const std::string& site = plan.members()[member]->presence->site;
      tasks.codec_source = FindNearestOwner(neighbors.upstream, site, membership);
      reduction.feedback_source = FindNearestOwner(neighbors.downstream, site, membership);
    }
  }
}

}  // namespace farpipe
