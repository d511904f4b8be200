#pragma once

#include <bitset>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/microbatch_set.h"
#include "stage/sum_shard.h"

namespace farpipe {

using ShardSet = std::bitset<kMaxSumShardCount>;

// A replica in the reduction of one step. A contributor has microbatches; a standby has none.
struct TreeMember {
  std::string_view site;
  double weight = 1;  // Positive. It merges shards in proportion to this.
  MicrobatchSet own;
  ShardSet previous_root_shards;  // Whose sums it has last exchanged with other sites.
};

// A node sends the sum of its subtree to its parent, and gets the total from it. The nodes without
// a parent exchange their sums.
struct TreeNode {
  std::optional<size_t> parent;
  MicrobatchSet subtree;
  bool is_site_root = false;  // It exchanges its site's sum with other sites.
};

// By member.
using ReductionTree = std::vector<TreeNode>;

// Returns the member from which each of `members`, which are sorted by site, gets the codec and the
// feedback. They enter a site at one contributor, and descend a tree whose leaves are the standbys
// and the members of the least weight.
std::vector<std::optional<size_t>> BuildBroadcastTree(std::span<const TreeMember> members);

// Returns one tree for each shard, with different inner nodes, so that together they are a
// reduce-scatter and an all-gather: inside each site first, and then across the sites. Two
// members, or the roots of two sites, exchange their sums instead. Standbys only receive, along
// `broadcast_parents`.
std::vector<ReductionTree> BuildReductionTrees(
    std::span<const TreeMember> members, std::span<const std::optional<size_t>> broadcast_parents,
    Stage stage);

}  // namespace farpipe
