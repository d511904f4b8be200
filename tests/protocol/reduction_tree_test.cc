#include "protocol/scheduling/reduction_tree.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <numeric>

namespace farpipe {
namespace {

using ::testing::ElementsAre;

constexpr int kSiteReplicaCount = 17;

class ReductionTreeTest : public ::testing::Test {
 protected:
  // Replica i of the site is named `site` + i. Its share is 8, over `factors[i]` if present.
  void AddSite(const std::string& site, const std::map<int, int>& factors) {
    for (int index = 0; index < kSiteReplicaCount; ++index) {
      presences_.push_back({.name = site + std::to_string(index), .site = site});
      const int factor = factors.contains(index) ? factors.at(index) : 1;
      views_.push_back({.presence = &presences_.back()});
      share_counts_.push_back(8 / factor);
      members_.push_back(&views_.back());
    }
  }

  // The first `contributor_count` members own one microbatch each.
  std::set<WorkerName> ListInnerNodes(int contributor_count) const {
    Owners owners(contributor_count);
    std::iota(owners.begin(), owners.end(), 0);
    const std::vector<TreeNode> nodes =
        BuildReductionTree(members_, owners, share_counts_, Stage(0), {});
    std::set<size_t> members;
    std::set<WorkerName> names;
    for (const TreeNode& node : nodes) {
      members.insert(node.member);
      if (node.parent) names.insert(members_[nodes[*node.parent].member]->GetName());
    }
    EXPECT_EQ(members.size(), members_.size());
    EXPECT_EQ(nodes.front().subtree, MicrobatchSet::CreateFull(contributor_count));
    return names;
  }

 private:
  std::vector<int> share_counts_;
  std::deque<Presence> presences_;
  std::deque<ReplicaView> views_;
  std::vector<const ReplicaView*> members_;
};

TEST_F(ReductionTreeTest, EqualReplicasKeepTheirOrder) {
  AddSite("a", {});
  EXPECT_THAT(ListInnerNodes(kSiteReplicaCount), ElementsAre("a0", "a1", "a2", "a3"));
}

TEST_F(ReductionTreeTest, ReplicasWithSmallSharesBecomeLeaves) {
  AddSite("a", {{0, 4}, {2, 2}, {4, 2}});
  EXPECT_THAT(ListInnerNodes(kSiteReplicaCount), ElementsAre("a1", "a3", "a5", "a6"));
}

TEST_F(ReductionTreeTest, ASlowContributorIsNotReplacedByAStandby) {
  AddSite("a", {{0, 2}, {1, 2}, {2, 2}});
  EXPECT_THAT(ListInnerNodes(2), ElementsAre("a0", "a1", "a3", "a4", "a5", "a6"));
}

}  // namespace
}  // namespace farpipe
