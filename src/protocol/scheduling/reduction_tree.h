#pragma once

#include <optional>
#include <set>
#include <span>
#include <vector>

#include "protocol/scheduling/assignment.h"
#include "protocol/scheduling/stage_view.h"

namespace farpipe {

// A node sends the sum of its subtree to its parent, and gets the total from it. The nodes without
// a parent exchange their sums.
struct TreeNode {
  size_t member = 0;
  std::optional<size_t> parent;
  std::optional<size_t> feeder;  // The node that passes on the codec and the feedback.
  MicrobatchSet subtree;
};

// Returns one node for each of `members`, which are sorted by site and which `owners` indexes.
//
// Sums are reduced in a tree inside each site, and the roots exchange theirs; a few replicas in one
// site are all roots. In a large stage, one root adds the others' sums and returns the total. An
// inner node sends the total once per child, so those with the smallest `share_counts` are the
// leaves. The codec and the feedback enter each site once and descend the same tree.
std::vector<TreeNode> BuildReductionTree(std::span<const ReplicaView* const> members,
                                         const Owners& owners, std::span<const int> share_counts,
                                         Stage stage, const ScaleThresholds& thresholds);

}  // namespace farpipe
