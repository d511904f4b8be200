#include "protocol/scheduling/reduction_assignments.h"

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
    const WorkerInfo* worker_info = membership.FindReachable(placement->members[index]);
    if (!is_owner[index] || worker_info == nullptr) continue;
    if (worker_info->site == site) return worker_info->name;
    if (nearest.empty()) nearest = worker_info->name;
  }
  return nearest;
}

// A replica that has no share, or is slow, merges nothing unless its whole group is like it.
constexpr double kMinWeight = 1e-3;

std::vector<TreeMember> ListTreeMembers(const StepPlan& plan, const SiteRoots& site_roots,
                                        std::span<const MemberAssignment> assignment) {
  std::vector<TreeMember> members;
  members.reserve(assignment.size());
  for (size_t member = 0; member < assignment.size(); ++member) {
    const WorkerInfo& worker_info = *plan.members()[member]->worker_info;
    const double weight = plan.share_counts()[member] + kMinWeight;
    members.push_back({worker_info.site, worker_info.IsSlow() ? kMinWeight * weight : weight,
                       assignment[member].reduction.own});
    if (const ShardSet* shards = FindOrNull(site_roots, worker_info.name)) {
      members.back().previous_root_shards = *shards;
    }
  }
  return members;
}

SiteRoots ListSiteRoots(const StepPlan& plan, std::span<const ReductionTree> trees) {
  SiteRoots site_roots;
  for (size_t shard = 0; shard < trees.size(); ++shard) {
    for (size_t member = 0; member < trees[shard].size(); ++member) {
      if (trees[shard][member].is_site_root)
        site_roots[plan.members()[member]->GetName()].set(shard);
    }
  }
  return site_roots;
}

// Appends one shard to the assignments of each member. Returns the number of roots that have a sum.
size_t AddShardAssignment(const StepPlan& plan, const ReductionTree& tree, bool spans_sites,
                          std::vector<MemberAssignment>& assignment) {
  const auto get_worker_info = [&](size_t member) -> const WorkerInfo& {
    return *plan.members()[member]->worker_info;
  };
  std::vector<SumSource> roots;
  for (size_t member = 0; member < tree.size(); ++member) {
    assignment[member].reduction.shards.emplace_back();
    const auto& [parent, subtree, is_site_root] = tree[member];
    if (!parent && !subtree.empty()) roots.push_back({get_worker_info(member).name, subtree});
  }
  for (size_t member = 0; member < tree.size(); ++member) {
    const auto& [parent, subtree, is_site_root] = tree[member];
    const WorkerInfo& worker_info = get_worker_info(member);
    ShardAssignment& node = assignment[member].reduction.shards.back();
    if (!parent) {
      node.peers = roots;
      std::erase_if(node.peers,
                    [&](const SumSource& root) { return root.worker == worker_info.name; });
      // Replicas of other sites that are catching up fetch the root's sum too.
      node.compact = spans_sites;
      continue;
    }
    node.parent = get_worker_info(*parent).name;
    node.compact = get_worker_info(*parent).site != worker_info.site;
    if (subtree.empty()) continue;
    assignment[*parent].reduction.shards.back().children.push_back({worker_info.name, subtree});
  }
  return roots.size();
}

}  // namespace

void AddReductionAssignment(const Membership& membership, const StageView& view,
                            const StepPlan& plan, const NeighborPlacements& neighbors,
                            SiteRoots& site_roots, std::vector<MemberAssignment>& assignment) {
  const std::vector<TreeMember> members = ListTreeMembers(plan, site_roots, assignment);
  const std::vector<std::optional<size_t>> broadcast_parents = BuildBroadcastTree(members);
  const bool spans_sites =
      view.replicas.front().worker_info->site != view.replicas.back().worker_info->site;
  // With several roots, a total below one of them does not show that the others can complete
  // theirs.
  bool has_one_root = true;
  // A later step's trees would only be revised before they are used.
  if (plan.has_started() || plan.step() <= view.newest_state_step + 1) {
    const std::vector<ReductionTree> trees =
        BuildReductionTrees(members, broadcast_parents, view.stage);
    site_roots = ListSiteRoots(plan, trees);
    for (const ReductionTree& tree : trees) {
      has_one_root &= AddShardAssignment(plan, tree, spans_sites, assignment) == 1;
    }
  }
  bool has_primary = false;
  for (size_t member = 0; member < members.size(); ++member) {
    auto& [tasks, reduction] = assignment[member];
    reduction.plan_version = has_one_root ? plan.member_version() : plan.version();
    const std::optional<size_t> parent = broadcast_parents[member];
    tasks.is_secondary = parent || std::exchange(has_primary, true);
    if (parent) {
      tasks.codec_source = reduction.feedback_source = plan.members()[*parent]->GetName();
    } else {
      const std::string& site = plan.members()[member]->worker_info->site;
      tasks.codec_source = FindNearestOwner(neighbors.upstream, site, membership);
      reduction.feedback_source = FindNearestOwner(neighbors.downstream, site, membership);
    }
  }
}

}  // namespace farpipe
