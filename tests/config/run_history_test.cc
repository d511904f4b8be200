#include "config/run_history.h"

#include "support/expect_error.h"

namespace farpipe {
namespace {

RunRecord CreateRecord(uint64_t id, int parent_index, int64_t fork_step) {
  return {Digest{0, id}, {}, Digest(), parent_index, Step(fork_step)};
}

// Runs 1 and 3 are forks of run 0, and runs 2 and 4 are forks of run 1.
const RunHistory kHistory = {CreateRecord(0, 0, 0), CreateRecord(1, 0, 100),
                             CreateRecord(2, 1, 150), CreateRecord(3, 0, 50),
                             CreateRecord(4, 1, 200)};

TEST(RunHistoryTest, SharesStepsUpToTheEarliestForkBetweenTwoRuns) {
  EXPECT_EQ(GetLastSharedStep(kHistory, 0), Step(100));
  EXPECT_EQ(GetLastSharedStep(kHistory, 1), Step(200));
  EXPECT_EQ(GetLastSharedStep(kHistory, 2), Step(150));
  EXPECT_EQ(GetLastSharedStep(kHistory, 3), Step(50));
}

TEST(RunHistoryTest, FindsTheRunThatComputedAStep) {
  EXPECT_EQ(FindComputingRun(kHistory, 4, Step(201)), 4);
  EXPECT_EQ(FindComputingRun(kHistory, 4, Step(200)), 1);
  EXPECT_EQ(FindComputingRun(kHistory, 4, Step(100)), 0);
}

TEST(RunHistoryTest, ExtendsOnlyItsOwnPrefixes) {
  EXPECT_TRUE(ExtendsHistory(kHistory, {kHistory[0], kHistory[1]}));
  EXPECT_FALSE(ExtendsHistory(kHistory, {kHistory[0], kHistory[3]}));
  EXPECT_FALSE(ExtendsHistory(kHistory, kHistory));
}

TEST(RunHistoryTest, RefusesAForkThatPrecedesItsParent) {
  ValidateHistory(kHistory);
  EXPECT_ERROR(Error, ValidateHistory({kHistory[0], kHistory[2]}), "fork 1 has parent 1");
  EXPECT_ERROR(Error, ValidateHistory({kHistory[0], kHistory[1], CreateRecord(2, 1, 100)}),
               "fork 2 has parent 1 and step 100");
}

}  // namespace
}  // namespace farpipe
