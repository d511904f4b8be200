#include "protocol/leader/reduction_tree.h"

#include <numeric>

namespace farpipe {
namespace {

std::vector<TreeNode> BuildSiteTrees(std::span<const ReplicaView* const> replicas,
                                     const Owners& owners) {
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
  std::stable_sort(members.begin(), members.end(), [&](size_t left, size_t right) {
    if (get_site(left) != get_site(right)) return get_site(left) < get_site(right);
    return !owned_sets[left].empty() && owned_sets[right].empty();
  });
  const bool is_flat =
      members.size() <= kTreeFanIn && get_site(members.front()) == get_site(members.back());
  std::vector<TreeNode> nodes;
  size_t site_root = 0;
  size_t heap_root = 0;
  for (size_t index = 0; index < members.size(); ++index) {
    TreeNode node{.member = members[index], .subtree = owned_sets[members[index]]};
    if (get_site(node.member) != get_site(members[site_root])) {
      site_root = heap_root = index;
    } else if (!is_flat && index > 0 && node.subtree.empty() && !nodes.back().subtree.empty()) {
      heap_root = index;
      node.feeder = index - 1;
    } else if (index != heap_root) {
      node.feeder = heap_root + (index - heap_root - 1) / kTreeFanIn;
    }
    if (!is_flat) node.parent = node.feeder;
    nodes.push_back(std::move(node));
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

std::vector<TreeNode> BuildReductionTree(std::span<const ReplicaView* const> members,
                                         const Owners& owners, Stage stage,
                                         const ScaleThresholds& thresholds) {
  std::vector<TreeNode> nodes = BuildSiteTrees(members, owners);
  // In a small stage, the second round costs as much as the bytes save.
  if (nodes.size() > thresholds.max_small_stage_replicas) JoinSiteTrees(stage, nodes);
  return nodes;
}

}  // namespace farpipe
