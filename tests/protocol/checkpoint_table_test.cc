#include "protocol/storage/checkpoint_table.h"

#include <gtest/gtest.h>

#include "base/serialize.h"

namespace farpipe {
namespace {

constexpr int kStepCount = 5000;

Digest ComputeStateDigest(int stage, int step) {
  return ComputeDigest(Serialize(std::pair(stage, step)));
}

CheckpointTable CreateTable() {
  CheckpointTable table;
  for (int step = 1; step <= kStepCount; ++step) {
    for (const int stage : {0, 1}) {
      const StateInfo info{
          .stage = Stage(stage), .step = Step(step), .digest = ComputeStateDigest(stage, step)};
      table.Insert({.header = {{info}}});
    }
  }
  return table;
}

TEST(CheckpointTableTest, QueriesStopAtTheFirstMatchingEntry) {
  const CheckpointTable table = CreateTable();
  int visit_count = 0;
  const auto count_visit = [&](const StoredCheckpoint& /*entry*/) { return ++visit_count > 0; };
  EXPECT_EQ(table.ListStages(count_visit), std::set({Stage(0), Stage(1)}));
  EXPECT_EQ(table.FindNewestUnverified(count_visit)->GetInfo().step, Step(kStepCount));
  EXPECT_EQ(visit_count, 3);
}

TEST(CheckpointTableTest, IndexesFollowVerificationReplacementAndExtraction) {
  CheckpointTable table = CreateTable();
  const auto find_newest_step = [&] {
    return table.FindNewestUnverified([](const StoredCheckpoint&) { return true; })->GetInfo().step;
  };
  const Digest digest = ComputeStateDigest(0, kStepCount);
  table.SetVerified(digest, true);
  StoredCheckpoint extracted = table.Extract(ComputeStateDigest(1, kStepCount));
  EXPECT_EQ(find_newest_step(), Step(kStepCount - 1));
  EXPECT_EQ(table.ListStep(Step(kStepCount)), std::vector{std::as_const(table).Find(digest)});

  table.Insert(extracted);
  EXPECT_EQ(find_newest_step(), Step(kStepCount));
  extracted.is_verified = true;
  table.Insert(extracted);
  EXPECT_EQ(find_newest_step(), Step(kStepCount - 1));
  EXPECT_EQ(table.ListStep(Step(kStepCount)).size(), 2);

  table.SetVerified(digest, false);
  EXPECT_EQ(find_newest_step(), Step(kStepCount));
}

}  // namespace
}  // namespace farpipe
