#include "protocol/scheduling/reduction_tree.h"

#include <numeric>

namespace farpipe {
namespace {

// A member is slow if its microbatches take more than this multiple of the median.
constexpr double kSlowCostFactor = 1.3;

// An inner node sends the total once per child, so a slow one delays its whole subtree's next step.
// Swaps, unlike a sort by speed, keep the other nodes' sessions.
void SwapSlowNodesWithLeaves(std::span<size_t> heap, const auto& is_slow) {
  const auto first_leaf = heap.begin() + (std::ssize(heap) + kTreeFanIn - 2) / kTreeFanIn;
  for (auto node = heap.begin(); node != first_leaf; ++node) {
    if (!is_slow(*node)) continue;
    const auto leaf = std::find_if_not(first_leaf, heap.end(), is_slow);
    if (leaf != heap.end()) std::iter_swap(node, leaf);
  }
}

std::vector<TreeNode> BuildSiteTrees(std::span<const ReplicaView* const> replicas,
                                     const Owners& owners,
                                     const std::set<WorkerName>& slow_members) {
  std::vector<MicrobatchSet> owned_sets(replicas.size());
  for (int index = 0; index < std::ssize(owners); ++index) {
    owned_sets[owners[index]].Insert(Microbatch(index));
  }
  const auto get_site = [&](size_t member) -> const std::string& {
    return replicas[member]->presence->site;
  };
  std::vector<size_t> members(replicas.size());
  std::iota(members.begin(), members.end(), size_t{0});
  // A site's standbys form a tree of their own below its last contributor, so they delay no sum.
  const auto is_in_earlier_heap = [&](size_t left, size_t right) {
    if (get_site(left) != get_site(right)) return get_site(left) < get_site(right);
    return !owned_sets[left].empty() && owned_sets[right].empty();
  };
  std::stable_sort(members.begin(), members.end(), is_in_earlier_heap);
  const bool is_flat =
      members.size() <= kTreeFanIn && get_site(members.front()) == get_site(members.back());
  std::vector<TreeNode> nodes;
  for (auto begin = members.begin(); begin != members.end();) {
    const auto end = std::upper_bound(begin, members.end(), *begin, is_in_earlier_heap);
    const std::span heap(std::exchange(begin, end), end);
    SwapSlowNodesWithLeaves(
        heap, [&](size_t member) { return slow_members.contains(replicas[member]->GetName()); });
    const size_t root = nodes.size();
    for (size_t index = 0; index < heap.size(); ++index) {
      TreeNode node{.member = heap[index], .subtree = owned_sets[heap[index]]};
      if (index > 0) {
        node.feeder = root + (index - 1) / kTreeFanIn;
      } else if (root > 0 && get_site(nodes.back().member) == get_site(node.member)) {
        node.feeder = root - 1;
      }
      if (is_flat && node.feeder) node.feeder = 0;
      if (!is_flat) node.parent = node.feeder;
      nodes.push_back(std::move(node));
    }
  }
  for (auto node = nodes.rbegin(); node != nodes.rend(); ++node) {
    if (node->parent) nodes[*node->parent].subtree.InsertAll(node->subtree);
  }
  return nodes;
}

// If n sites exchange their sums, n (n - 1) sums cross the links; through one site, only 2 (n - 1)
// do, but in two rounds. Sites of standbys pass the total on to each other. The stages take the
// sites in different orders, so that all links carry the same.
void JoinSiteTrees(Stage stage, std::vector<TreeNode>& nodes) {
  std::vector<size_t> roots;
  std::vector<size_t> standby_roots;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (!nodes[index].parent)
      (nodes[index].subtree.empty() ? standby_roots : roots).push_back(index);
  }
  if (roots.size() == 2) return;
  const size_t hub = roots[stage.value() % roots.size()];
  for (const size_t root : roots) {
    if (root == hub) continue;
    nodes[root].parent = hub;
    nodes[hub].subtree.InsertAll(nodes[root].subtree);
  }
  size_t parent = hub;
  for (size_t offset = 0; offset < standby_roots.size(); ++offset) {
    const size_t root = standby_roots[(stage.value() + offset) % standby_roots.size()];
    nodes[root].parent = std::exchange(parent, root);
  }
}

}  // namespace

std::set<WorkerName> FindSlowMembers(std::span<const ReplicaView* const> members) {
  std::map<std::string, std::vector<int64_t>> costs_by_site;
  for (const ReplicaView* member : members) {
    costs_by_site[member->presence->site].push_back(member->costs.GetTotal());
  }
  for (auto& [site, costs] : costs_by_site) std::sort(costs.begin(), costs.end());
  std::set<WorkerName> names;
  for (const ReplicaView* member : members) {
    const std::vector<int64_t>& costs = costs_by_site.at(member->presence->site);
    if (static_cast<double>(member->costs.GetTotal()) >
        kSlowCostFactor * static_cast<double>(costs[(costs.size() - 1) / 2])) {
      names.insert(member->GetName());
    }
  }
  return names;
}

std::vector<TreeNode> BuildReductionTree(std::span<const ReplicaView* const> members,
                                         const Owners& owners,
                                         const std::set<WorkerName>& slow_members, Stage stage,
                                         const ScaleThresholds& thresholds) {
  // In a small stage, the second round costs as much as the bytes save.
  if (members.size() <= thresholds.max_small_stage_replicas) {
    return BuildSiteTrees(members, owners, {});
  }
  std::vector<TreeNode> nodes = BuildSiteTrees(members, owners, slow_members);
  JoinSiteTrees(stage, nodes);
  return nodes;
}

}  // namespace farpipe
