#include "protocol/scheduling/report_gate.h"

#include <gtest/gtest.h>

namespace farpipe {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

TEST(ReportGateTest, ASmallStageWaitsOneSecondOnce) {
  ReportGate gate(seconds(0));
  EXPECT_FALSE(gate.Update(milliseconds(999), 2, false, seconds(0)));
  EXPECT_TRUE(gate.Update(seconds(1), 2, false, seconds(0)));
  EXPECT_TRUE(gate.Update(seconds(2), 8, false, seconds(0)));
}

TEST(ReportGateTest, AJoinerThatLearnsOfALargeStageWaitsAgain) {
  ReportGate gate(seconds(0));
  EXPECT_TRUE(gate.Update(seconds(2), 1, true, seconds(0)));
  EXPECT_FALSE(gate.Update(seconds(10), 125, false, milliseconds(125)));
  EXPECT_FALSE(gate.Update(seconds(13), 125, false, milliseconds(125)));
  EXPECT_TRUE(gate.Update(seconds(13), 125, true, milliseconds(125)));
  EXPECT_TRUE(gate.Update(seconds(14), 138, false, milliseconds(138)));
}

TEST(ReportGateTest, AMissingReportDelaysALargeStageOnlyUntilTheTimeout) {
  ReportGate gate(seconds(0));
  EXPECT_FALSE(gate.Update(seconds(0), 1000, false, seconds(1)));
  EXPECT_TRUE(gate.Update(seconds(6), 1000, false, seconds(1)));
}

}  // namespace
}  // namespace farpipe
