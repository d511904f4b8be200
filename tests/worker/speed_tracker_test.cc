#include "worker/speed_tracker.h"

#include <gtest/gtest.h>

namespace farpipe {
namespace {

class SpeedTrackerTest : public testing::Test {
 protected:
  // Returns the least relative speed during `duration_seconds` of computing at `speed`.
  double Compute(double speed, double duration_seconds, const char* kind = "forward",
                 double work_seconds = 0.05) {
    double min_speed = 1;
    for (const double end = time_seconds_ + duration_seconds; time_seconds_ < end;) {
      time_seconds_ += work_seconds / speed;
      tracker_.AddJob(kind, work_seconds / speed, time_seconds_);
      min_speed = std::min(min_speed, tracker_.GetRelativeSpeed());
    }
    return min_speed;
  }

  SpeedTracker tracker_;
  double time_seconds_ = 0;
};

TEST_F(SpeedTrackerTest, AMachineThatIsAlwaysSlowOrBrieflySlowIsNoStraggler) {
  for (int round = 0; round < 10; ++round) {
    EXPECT_EQ(Compute(0.5, 10), 1);
    EXPECT_EQ(Compute(0.2, 1), 1);
    EXPECT_EQ(Compute(0.42, 10, "update", 0.4), 1);
  }
}

TEST_F(SpeedTrackerTest, ASlowdownIsMarkedForAsLongAsItLasts) {
  Compute(1, 20);
  Compute(0.3, 6);
  EXPECT_NEAR(tracker_.GetRelativeSpeed(), 0.3, 0.02);
  Compute(0.3, 3600);
  EXPECT_NEAR(tracker_.GetRelativeSpeed(), 0.3, 0.02);
  Compute(1, 6);
  EXPECT_EQ(tracker_.GetRelativeSpeed(), 1);
}

TEST_F(SpeedTrackerTest, JobsThatAreNewDuringASlowdownDoNotHideIt) {
  Compute(1, 20);
  for (int round = 0; round < 20; ++round) {
    Compute(0.3, 0.1);
    Compute(0.3, 1, "forward of another stage", 0.3);
  }
  EXPECT_NEAR(tracker_.GetRelativeSpeed(), 0.3, 0.02);
}

}  // namespace
}  // namespace farpipe
