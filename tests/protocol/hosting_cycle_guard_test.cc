#include "protocol/scheduling/hosting_cycle_guard.h"

#include <gtest/gtest.h>

namespace farpipe {
namespace {

class HostingCycleGuardTest : public testing::Test {
 protected:
  // The second worker loses stage 0, gets it back, and loses stage 2.
  void SetUp() override {
    ASSERT_TRUE(guard_.AdmitChange(period_, {{0, 2}, {0, 1, 2}}, {{0, 2}, {1, 2}}));
    ASSERT_TRUE(guard_.AdmitChange(period_, {{0, 2}, {1, 2}}, {{0, 2}, {0, 1}}));
  }

  bool AdmitSecondRemoval() {
    return guard_.AdmitChange(period_, {{0, 2}, {0, 1}}, {{0, 2}, {1, 2}});
  }

  HostingCycleGuard guard_;
  HostingCycleGuard::Period period_{Step(9), {11, 12}};
};

TEST_F(HostingCycleGuardTest, RefusesOnlyTheRepeatedRemovalOfAReplica) {
  EXPECT_FALSE(AdmitSecondRemoval());
  EXPECT_TRUE(guard_.AdmitChange(period_, {{0, 2}, {0, 1}}, {{0, 2}, {0, 1, 2}}));
  EXPECT_TRUE(guard_.AdmitChange(period_, {{0, 2}, {0, 1, 2}}, {{2}, {0, 1, 2}}));
}

TEST_F(HostingCycleGuardTest, AnAgreedStepEndsThePeriod) {
  ++period_.agreed_step;
  EXPECT_TRUE(AdmitSecondRemoval());
}

TEST_F(HostingCycleGuardTest, ARestartEndsThePeriod) {
  ++period_.incarnations.back();
  EXPECT_TRUE(AdmitSecondRemoval());
}

TEST_F(HostingCycleGuardTest, ASuspectEndsThePeriod) {
  period_.suspect_stages.insert(2);
  EXPECT_TRUE(AdmitSecondRemoval());
}

// Workers without a home stage are sorted by the first stage that they host.
TEST_F(HostingCycleGuardTest, AnotherOrderOfTheWorkersContinuesThePeriod) {
  period_.incarnations = {12, 11};
  EXPECT_FALSE(guard_.AdmitChange(period_, {{0, 1}, {0, 2}}, {{1, 2}, {0, 2}}));
}

}  // namespace
}  // namespace farpipe
