#include "protocol/scheduling/reduction_tree.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

namespace farpipe {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::Pair;

class ReductionTreeTest : public ::testing::Test {
 protected:
  // Each contributor owns one microbatch.
  void AddContributors(std::string_view site, const std::vector<double>& weights) {
    for (const double weight : weights) {
      members_.push_back({site, weight});
      members_.back().own.Insert(Microbatch(microbatch_count_++));
    }
  }
  void AddStandbys(std::string_view site, int count) {
    members_.insert(members_.end(), count, {site, 8});
  }

  // Also checks that the roots of each tree partition the step, and that no tree has a cycle.
  std::vector<ReductionTree> BuildTrees() const {
    std::vector<ReductionTree> trees =
        BuildReductionTrees(members_, BuildBroadcastTree(members_), Stage(0));
    for (const ReductionTree& tree : trees) {
      MicrobatchSet covered;
      for (size_t member = 0; member < tree.size(); ++member) {
        size_t depth = 0;
        for (auto node = tree[member].parent; node && ++depth < 10;) node = tree[*node].parent;
        EXPECT_LT(depth, 10);
        if (tree[member].parent) continue;
        EXPECT_FALSE(covered.Intersects(tree[member].subtree));
        covered.InsertAll(tree[member].subtree);
      }
      EXPECT_EQ(covered, MicrobatchSet::CreateFull(microbatch_count_));
    }
    return trees;
  }

  // Returns, by member, in how many trees it receives a sum from a child.
  std::vector<int> CountMergedShards() const {
    std::vector<int> counts(members_.size());
    for (const ReductionTree& tree : BuildTrees()) {
      for (size_t member = 0; member < tree.size(); ++member) {
        counts[member] += tree[member].subtree != members_[member].own ? 1 : 0;
      }
    }
    return counts;
  }

  // Returns the shards of sums and totals that cross each direction of each link.
  std::map<std::string, int> CountLinkShards() const {
    std::map<std::string, int> counts;
    for (const ReductionTree& tree : BuildTrees()) {
      for (size_t member = 0; member < tree.size(); ++member) {
        const std::string site(members_[member].site);
        const std::string parent_site(members_[tree[member].parent.value_or(member)].site);
        if (site == parent_site) continue;
        ++counts[parent_site + site];
        if (!tree[member].subtree.empty()) ++counts[site + parent_site];
      }
    }
    return counts;
  }

  std::set<size_t> ListBroadcastParents() const {
    std::set<size_t> parents;
    for (const std::optional<size_t> parent : BuildBroadcastTree(members_)) {
      if (parent) parents.insert(*parent);
    }
    return parents;
  }

  std::vector<TreeMember> members_;
  int microbatch_count_ = 0;
};

TEST_F(ReductionTreeTest, EqualReplicasKeepTheirOrderInTheBroadcast) {
  AddContributors("a", std::vector<double>(17, 8));
  EXPECT_THAT(ListBroadcastParents(), ElementsAre(0, 1, 2, 3));
}

TEST_F(ReductionTreeTest, ReplicasWithSmallSharesBecomeLeavesOfTheBroadcast) {
  AddContributors("a", {2, 8, 4, 8, 4});
  AddContributors("a", std::vector<double>(12, 8));
  EXPECT_THAT(ListBroadcastParents(), ElementsAre(1, 3, 5, 6));
}

TEST_F(ReductionTreeTest, ASlowContributorIsNotReplacedByAStandby) {
  AddContributors("a", {4, 4});
  AddStandbys("a", 15);
  members_[2].weight = 4;
  EXPECT_THAT(ListBroadcastParents(), ElementsAre(0, 1, 3, 4, 5, 6));
  const std::vector<int> counts = CountMergedShards();
  EXPECT_EQ(counts[0] + counts[1], 6);
}

TEST_F(ReductionTreeTest, EveryLinkOfThreeSitesCarriesTwoThirdsOfASum) {
  for (const char* site : {"a", "b", "c"}) AddContributors(site, {2, 2, 2});
  EXPECT_THAT(CountMergedShards(), Each(2));
  EXPECT_THAT(CountLinkShards(), testing::AllOf(testing::SizeIs(6), Each(Pair(testing::_, 4))));
}

TEST_F(ReductionTreeTest, ShardsFollowTheWeights) {
  AddContributors("a", {8, 8, 4, 4, 1});
  AddStandbys("a", 7);
  EXPECT_THAT(CountMergedShards(), ElementsAre(2, 2, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0));
}

TEST_F(ReductionTreeTest, ASiteWithLittleWeightIsNoHub) {
  AddContributors("a", {1});
  AddContributors("b", {10});
  AddContributors("c", {10});
  EXPECT_THAT(CountMergedShards(), ElementsAre(0, 2, 1));
}

TEST_F(ReductionTreeTest, TheTotalEntersASiteOfStandbysOnce) {
  AddContributors("a", std::vector<double>(6, 1));
  AddStandbys("b", 6);
  EXPECT_THAT(CountLinkShards(), ElementsAre(Pair("ab", 6)));
}

TEST_F(ReductionTreeTest, AMemberOfALargeStageHasFewPeersAndChildren) {
  for (const char* site : {"a", "b", "c"}) {
    for (int index = 0; index < 42; ++index) AddContributors(site, {index % 3 == 2 ? 1.0 : 2.0});
  }
  std::vector<std::set<size_t>> peers(members_.size());
  std::vector<int> child_counts(members_.size());
  for (const ReductionTree& tree : BuildTrees()) {
    for (size_t member = 0; member < tree.size(); ++member) {
      const std::optional<size_t> parent = tree[member].parent;
      if (!parent) continue;
      peers[member].insert(*parent);
      peers[*parent].insert(member);
      ++child_counts[*parent];
    }
  }
  EXPECT_THAT(peers, Each(testing::SizeIs(testing::Le(16))));
  // No member receives more than three whole sums.
  EXPECT_THAT(child_counts, Each(testing::Le(18)));
}

TEST_F(ReductionTreeTest, ASiteKeepsItsRootsWhileSpeedsFluctuateButNotASlowOne) {
  const auto find_root_shards = [&] {
    std::vector<ShardSet> root_shards(members_.size());
    const std::vector<ReductionTree> trees = BuildTrees();
    for (size_t member = 0; member < members_.size(); ++member) {
      for (size_t shard = 0; shard < trees.size(); ++shard) {
        root_shards[member][shard] = trees[shard][member].is_site_root;
      }
    }
    return root_shards;
  };
  for (const char* site : {"a", "b", "c"}) AddContributors(site, std::vector<double>(16, 10));
  const std::vector<ShardSet> first_shards = find_root_shards();
  for (size_t member = 0; member < members_.size(); ++member) {
    members_[member].weight = static_cast<double>(7 + member * 5 % 7);
  }
  EXPECT_NE(find_root_shards(), first_shards);
  for (size_t member = 0; member < members_.size(); ++member) {
    members_[member].previous_root_shards = first_shards[member];
  }
  EXPECT_EQ(find_root_shards(), first_shards);
  ASSERT_TRUE(first_shards.front().any());
  members_.front().weight = 1;
  EXPECT_TRUE(find_root_shards().front().none());
}

}  // namespace
}  // namespace farpipe
