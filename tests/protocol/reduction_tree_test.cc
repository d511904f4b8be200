#include "protocol/scheduling/reduction_tree.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <numeric>

namespace farpipe {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr int kSiteReplicaCount = 17;

class ReductionTreeTest : public ::testing::Test {
 protected:
  // Replica i of the site is named `site` + i. Its cost is `cost_us`, times `factors[i]` if
  // present.
  void AddSite(const std::string& site, int64_t cost_us, const std::map<int, int>& factors) {
    for (int index = 0; index < kSiteReplicaCount; ++index) {
      presences_.push_back({.name = site + std::to_string(index), .site = site});
      const int factor = factors.contains(index) ? factors.at(index) : 1;
      views_.push_back({.presence = &presences_.back(), .costs = {cost_us * factor}});
      members_.push_back(&views_.back());
    }
  }

  std::set<WorkerName> FindSlowNames() const { return FindSlowMembers(members_); }

  // The first `contributor_count` members own one microbatch each.
  std::set<WorkerName> ListInnerNodes(int contributor_count) const {
    Owners owners(contributor_count);
    std::iota(owners.begin(), owners.end(), 0);
    const std::vector<TreeNode> nodes =
        BuildReductionTree(members_, owners, FindSlowNames(), Stage(0), {});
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
  std::deque<Presence> presences_;
  std::deque<ReplicaView> views_;
  std::vector<const ReplicaView*> members_;
};

TEST_F(ReductionTreeTest, EqualReplicasKeepTheirOrder) {
  AddSite("a", 100, {});
  EXPECT_THAT(FindSlowNames(), IsEmpty());
  EXPECT_THAT(ListInnerNodes(kSiteReplicaCount), ElementsAre("a0", "a1", "a2", "a3"));
}

TEST_F(ReductionTreeTest, SlowReplicasBecomeLeavesAndTheOtherInnerNodesStay) {
  AddSite("a", 100, {{0, 4}, {2, 2}, {4, 2}});
  EXPECT_THAT(ListInnerNodes(kSiteReplicaCount), ElementsAre("a1", "a3", "a5", "a6"));
}

TEST_F(ReductionTreeTest, ASlowContributorIsNotReplacedByAStandby) {
  AddSite("a", 100, {{0, 2}, {1, 2}, {2, 2}});
  EXPECT_THAT(ListInnerNodes(2), ElementsAre("a0", "a1", "a3", "a4", "a5", "a6"));
}

TEST_F(ReductionTreeTest, SlownessIsRelativeToTheSite) {
  AddSite("a", 100, {{3, 2}});
  AddSite("b", 300, {{0, 2}});
  EXPECT_THAT(FindSlowNames(), ElementsAre("a3", "b0"));
}

}  // namespace
}  // namespace farpipe
