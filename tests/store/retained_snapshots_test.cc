#include <gtest/gtest.h>

#include "store/retention_history.h"

namespace farpipe {
namespace {

RetentionPolicy CreatePolicy(const RetentionRule& rule) {
  return RetentionPolicy{.final_step = Step(1000)}.ReplaceRule(rule);
}

TEST(RetainedSnapshotsTest, ListEqualsAScanOfAllSteps) {
  for (const int64_t history_count : {0, 1, 3, 8, 129}) {
    for (const int64_t keep_count : {1, 4}) {
      const RetentionPolicy policy =
          CreatePolicy({1, 2, 3, keep_count, history_count}).AddRules({{1, 2, 7, 2, 5}});
      for (Step commit_step; commit_step < Step(400); ++commit_step) {
        std::set<Step> expected_steps;
        for (Step step(1); step <= commit_step; ++step) {
          if (policy.IsRetainedSnapshot(step, commit_step)) expected_steps.insert(step);
        }
        ASSERT_EQ(policy.ListRetainedSnapshots(commit_step), expected_steps);
      }
    }
  }
}

TEST(RetainedSnapshotsTest, HistoryDiscardsOnlyWhatThePreviousRulesDidInThisLineage) {
  const RetentionPolicy policy = CreatePolicy({1, 2, 5, 100, 0});
  RetentionHistory history;
  history.AddRules(CreatePolicy({1, 2, 10, 2, 0}), std::nullopt);
  history.AddRules(policy, RetentionChange{.last_step = Step(47), .commit_step = Step(42)});
  const auto list_discarded_steps = [&](const RunHistory& runs) {
    std::vector<int> steps;
    for (int step = 5; step <= 60; step += 5) {
      if (history.WasDiscarded(policy, runs, Step(step))) steps.push_back(step);
    }
    return steps;
  };
  EXPECT_EQ(list_discarded_steps({}), (std::vector{5, 10, 15, 20, 25, 35, 45}));
  EXPECT_EQ(list_discarded_steps({{}, {.fork_step = Step(12)}}), (std::vector{5, 10}));
}

}  // namespace
}  // namespace farpipe
