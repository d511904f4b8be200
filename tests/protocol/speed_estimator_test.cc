#include "protocol/replica/speed_estimator.h"

#include <gtest/gtest.h>

namespace farpipe {
namespace {

class SpeedEstimatorTest : public testing::Test {
 protected:
  static constexpr SpeedEstimator::JobKind kKind{Stage(0), 0};
  static constexpr double kJobUs = 100'000;

  // Returns the estimate divided by kJobUs.
  double AddJobs(int job_count, double slowdown) {
    for (int index = 0; index < job_count; ++index) estimator_.AddJob(kKind, slowdown * kJobUs);
    return estimator_.GetSlowdown() * estimator_.FindBaselineUs(kKind).value_or(0) / kJobUs;
  }

  SpeedEstimator estimator_{1};
};

TEST_F(SpeedEstimatorTest, AFewInterruptedJobsHardlyMoveTheEstimate) {
  AddJobs(60, 1);
  EXPECT_NEAR(AddJobs(3, 10), 1, 0.06);
  EXPECT_NEAR(AddJobs(1, 1), 1, 0.06);
}

TEST_F(SpeedEstimatorTest, ALastingChangeIsSeenAfterFourJobs) {
  AddJobs(60, 1);
  EXPECT_NEAR(AddJobs(4, 3), 3, 0.3);
  EXPECT_NEAR(AddJobs(60, 3), 3, 0.3);
  EXPECT_NEAR(AddJobs(4, 1), 1, 0.1);
}

TEST_F(SpeedEstimatorTest, AnIncreaseOfTheSpeedCountsOnlyOnceItLasts) {
  AddJobs(60, 1);
  EXPECT_GT(AddJobs(48, 0.3), 0.8);
  EXPECT_NEAR(AddJobs(200, 0.3), 0.3, 0.05);
}

TEST_F(SpeedEstimatorTest, TheStopsOfACpuQuotaCountForShortJobs) {
  for (int period = 0; period < 60; ++period) {
    AddJobs(49, 0.01);
    AddJobs(1, 0.51);
  }
  EXPECT_NEAR(AddJobs(0, 1), 0.02, 0.002);
}

TEST_F(SpeedEstimatorTest, AJobThatDoesNotEndShowsASlowdown) {
  AddJobs(60, 1);
  EXPECT_NEAR(estimator_.GetSlowdown(kKind, 2 * kJobUs), 1, 0.01);
  EXPECT_NEAR(estimator_.GetSlowdown(kKind, 20 * kJobUs), 20, 0.2);
}

}  // namespace
}  // namespace farpipe
