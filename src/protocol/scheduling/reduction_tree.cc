#include "protocol/scheduling/reduction_tree.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <utility>

#include "protocol/context.h"
#include "stage/sum_shard.h"

namespace farpipe {
namespace {

constexpr size_t kMaxGroupSize = kTreeFanIn + 1;
// A site with less of the heaviest site's weight adds no other site's shards.
constexpr double kMinHubWeightRatio = 1.0 / 3;
// A site's root keeps its shard up to this many times another member's load. On a new connection
// across a link, TCP's slow start makes a shard take up to four times as long
// (journal/sharded-sums.md).
constexpr double kPreviousRootWeightFactor = 4;

struct Site {
  std::vector<size_t> contributors;
  double weight = 0;
};

std::map<std::string_view, Site> GroupContributors(std::span<const TreeMember> members) {
  std::map<std::string_view, Site> sites;
  for (size_t member = 0; member < members.size(); ++member) {
    if (members[member].own.empty()) continue;
    Site& site = sites[members[member].site];
    site.contributors.push_back(member);
    site.weight += members[member].weight;
  }
  return sites;
}

void AttachNodes(std::span<const size_t> nodes, size_t parent, ReductionTree& tree) {
  for (const size_t node : nodes) {
    if (node == parent) continue;
    tree[node].parent = parent;
    tree[parent].subtree.InsertAll(tree[node].subtree);
  }
}

// Returns the root. Every shard has the same groups, so a member exchanges sums with few others.
// `merge_counts` holds the merges that each member has been given so far.
size_t BuildSiteTree(std::span<const TreeMember> members, size_t shard, std::vector<size_t> roots,
                     std::vector<int>& merge_counts, ReductionTree& tree) {
  const auto get_load = [&](size_t member) {
    const bool was_root = members[member].previous_root_shards[shard];
    return (merge_counts[member] + 1) / members[member].weight /
           (was_root ? kPreviousRootWeightFactor : 1);
  };
  while (roots.size() > 1) {
    const size_t group_count = (roots.size() + kMaxGroupSize - 1) / kMaxGroupSize;
    std::vector<size_t> parents;
    for (size_t index = 0; index < group_count; ++index) {
      const size_t begin = roots.size() * index / group_count;
      const size_t end = roots.size() * (index + 1) / group_count;
      const std::span group = std::span(roots).subspan(begin, end - begin);
      parents.push_back(std::ranges::min(group, {}, get_load));
      ++merge_counts[parents.back()];
      AttachNodes(group, parents.back(), tree);
    }
    roots = std::move(parents);
  }
  return roots.front();
}

}  // namespace

std::vector<std::optional<size_t>> BuildBroadcastTree(std::span<const TreeMember> members) {
  // A site's standbys form a heap of their own below its last contributor, so they delay none.
  const auto get_heap = [&](size_t member) {
    return std::pair(members[member].site, members[member].own.empty());
  };
  std::vector<size_t> order(members.size());
  std::iota(order.begin(), order.end(), size_t{0});
  std::stable_sort(order.begin(), order.end(), [&](size_t left, size_t right) {
    return std::pair(get_heap(left), -members[left].weight) <
           std::pair(get_heap(right), -members[right].weight);
  });
  std::vector<std::optional<size_t>> parents(members.size());
  size_t root = 0;
  for (size_t position = 1; position < order.size(); ++position) {
    const size_t member = order[position];
    if (get_heap(member) == get_heap(order[root])) {
      parents[member] = order[root + (position - root - 1) / kTreeFanIn];
      continue;
    }
    root = position;
    const size_t previous = order[position - 1];
    if (members[previous].site == members[member].site) parents[member] = previous;
  }
  return parents;
}

std::vector<ReductionTree> BuildReductionTrees(
    std::span<const TreeMember> members, std::span<const std::optional<size_t>> broadcast_parents,
    Stage stage) {
  const std::map<std::string_view, Site> sites = GroupContributors(members);
  ReductionTree leaves;
  for (const TreeMember& member : members) leaves.push_back({.subtree = member.own});
  // Two members send the same bytes in one round as they would in two.
  if (members.size() <= 2) return {leaves};

  // If n sites exchange their sums, n (n - 1) sums cross the links; through a hub only 2 (n - 1)
  // do. The shards and the stages take different hubs, so that all links carry the same.
  double max_weight = 0;
  for (const auto& [name, site] : sites) max_weight = std::max(max_weight, site.weight);
  std::vector<std::string_view> hubs;
  for (const auto& [name, site] : sites) {
    if (site.weight >= kMinHubWeightRatio * max_weight) hubs.push_back(name);
  }
  const size_t shard_count = std::min(members.size(), kMaxSumShardCount);
  std::vector<ReductionTree> trees(shard_count, leaves);
  std::vector<int> merge_counts(members.size());
  for (size_t shard = 0; shard < shard_count; ++shard) {
    ReductionTree& tree = trees[shard];
    std::map<std::string_view, size_t> site_roots;
    std::vector<size_t> roots;
    roots.reserve(sites.size());
    for (const auto& [name, site] : sites) {
      roots.push_back(site_roots[name] =
                          BuildSiteTree(members, shard, site.contributors, merge_counts, tree));
      tree[roots.back()].is_site_root = sites.size() > 1;
    }
    const size_t hub = site_roots.at(hubs[(shard + stage.value()) % hubs.size()]);
    if (roots.size() != 2) AttachNodes(roots, hub, tree);
    for (size_t member = 0; member < members.size(); ++member) {
      if (!members[member].own.empty()) continue;
      const std::optional<size_t> parent = broadcast_parents[member];
      const size_t* site_root = FindOrNull(site_roots, members[member].site);
      if (parent && members[*parent].own.empty()) {
        tree[member].parent = parent;
      } else if (site_root != nullptr) {
        tree[member].parent = *site_root;
      } else if (roots.size() != 2) {
        tree[member].parent = hub;
      }
    }
  }
  return trees;
}

}  // namespace farpipe
