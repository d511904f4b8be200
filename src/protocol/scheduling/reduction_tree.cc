#include "protocol/scheduling/reduction_tree.h"

#include <numeric>

namespace farpipe {
namespace {

std::vector<TreeNode> BuildSiteTrees(std::span<const ReplicaView* const> replicas,
                                     const Owners& owners, std::span<const int> share_counts) {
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
  std::stable_sort(members.begin(), members.end(), [&](size_t left, size_t right) {
    return share_counts[left] > share_counts[right];
  });
  std::stable_sort(members.begin(), members.end(), is_in_earlier_heap);
  const size_t contributor_count = std::count_if(owned_sets.begin(), owned_sets.end(),
                                                 [](const auto& set) { return !set.empty(); });
  const bool is_flat = contributor_count <= kTreeFanIn + 1 && members.size() <= 2 * kTreeFanIn &&
                       get_site(members.front()) == get_site(members.back());
  std::vector<TreeNode> nodes;
  for (auto begin = members.begin(); begin != members.end();) {
    const auto end = std::upper_bound(begin, members.end(), *begin, is_in_earlier_heap);
    const std::span heap(std::exchange(begin, end), end);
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
// do, but in two rounds. The stages take different sites, so that all links carry the same.
void JoinSiteTrees(Stage stage, std::vector<TreeNode>& nodes) {
  std::vector<size_t> roots;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (!nodes[index].parent && !nodes[index].subtree.empty()) roots.push_back(index);
  }
  if (roots.size() == 2) return;
  const size_t hub = roots[stage.value() % roots.size()];
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (index == hub || nodes[index].parent) continue;
    nodes[index].parent = hub;
    nodes[hub].subtree.InsertAll(nodes[index].subtree);
  }
}

}  // namespace

std::vector<TreeNode> BuildReductionTree(std::span<const ReplicaView* const> members,
                                         const Owners& owners, std::span<const int> share_counts,
                                         Stage stage, const ScaleThresholds& thresholds) {
  std::vector<TreeNode> nodes = BuildSiteTrees(members, owners, share_counts);
  // In a small stage, the second round costs as much as the bytes save.
  if (members.size() > thresholds.max_small_stage_replicas) JoinSiteTrees(stage, nodes);
  return nodes;
}

}  // namespace farpipe
