#include <gtest/gtest.h>

#include <algorithm>

#include "store/retention_policy.h"

namespace farpipe {
namespace {

const RetentionPolicy kPolicies[] = {{.commit_every = 4,
                                      .keep_last = 2,
                                      .snapshot_every = 10,
                                      .keep_snapshots = 2,
                                      .max_history_count = 3,
                                      .final_step = Step(130)},
                                     {.commit_every = 6,
                                      .keep_last = 3,
                                      .snapshot_every = 7,
                                      .keep_snapshots = 1,
                                      .final_step = Step(130)},
                                     {.commit_every = 25,
                                      .keep_last = 1,
                                      .snapshot_every = 15,
                                      .keep_snapshots = 4,
                                      .max_history_count = 1000,
                                      .final_step = Step(130)}};

RetentionPolicy MergePolicies(const RetentionPolicy& own) {
  std::set<RetentionRule> rules;
  for (const RetentionPolicy& policy : kPolicies) rules.insert(policy.GetRule());
  return own.AddRules(rules);
}

TEST(MergedPolicyTest, EveryWorkerRetainsTheSnapshotsOfAllAndTheSameOtherSteps) {
  const RetentionPolicy first = MergePolicies(kPolicies[0]);
  for (const RetentionPolicy& own : kPolicies) {
    const RetentionPolicy merged = MergePolicies(own);
    for (Step commit_step(1); commit_step <= own.final_step; ++commit_step) {
      for (Step step(1); step <= commit_step; ++step) {
        ASSERT_EQ(merged.IsRetained(step, commit_step), first.IsRetained(step, commit_step));
        ASSERT_EQ(merged.IsRetainedSnapshot(step, commit_step),
                  std::ranges::any_of(kPolicies, [&](const RetentionPolicy& policy) {
                    return policy.IsRetainedSnapshot(step, commit_step);
                  }));
      }
    }
  }
}

TEST(MergedPolicyTest, SavesAndRetainsWhatEachRuleDoesByItself) {
  const auto create_policy = [](int64_t commit_every, int64_t keep_last) {
    return RetentionPolicy{commit_every,
                           keep_last,
                           /*snapshot_every=*/100,
                           /*keep_snapshots=*/1,
                           /*max_history_count=*/0,
                           Step(250)};
  };
  for (const auto& policies : {std::array{create_policy(10, 12), create_policy(1, 2)},
                               std::array{create_policy(3, 5), create_policy(2, 1)}}) {
    for (const int own_index : {0, 1}) {
      const RetentionPolicy merged =
          policies.at(own_index).AddRules({policies.at(1 - own_index).GetRule()});
      for (const RetentionPolicy& policy : policies) {
        for (Step step(1); step <= policy.final_step; ++step) {
          if (!policy.IsCheckpointStep(step)) continue;
          ASSERT_TRUE(merged.IsCheckpointStep(step)) << step.value();
          for (Step commit_step = step;
               commit_step <= policy.final_step && policy.IsRetained(step, commit_step);
               ++commit_step) {
            ASSERT_TRUE(merged.IsRetained(step, commit_step)) << step.value();
          }
        }
      }
    }
  }
}

TEST(MergedPolicyTest, KeepLastCountsTheCheckpointStepsOfAllRules) {
  const RetentionPolicy merged = MergePolicies(kPolicies[1]);
  for (Step step(0); step < merged.final_step; ++step) {
    int64_t count = 0;
    for (Step commit_step = step + 1; commit_step <= merged.final_step; ++commit_step) {
      count += merged.IsCheckpointStep(commit_step) ? 1 : 0;
      ASSERT_EQ(merged.CountCommitsUntilExpiry(step, commit_step), 3 - count);
    }
  }
}

}  // namespace
}  // namespace farpipe
