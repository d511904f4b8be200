#include "trainer/creep_detector.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <functional>

#include "base/random.h"

namespace farpipe {
namespace {

// Returns the first step at which anything is reported, or 0.
int FindFirstReport(CreepDetector& detector, int step_count, double noise,
                    const std::function<double(int)>& compute_loss) {
  const RandomStream random{1};
  int first_step = 0;
  for (int step = 1; step <= step_count; ++step) {
    detector.AddLoss(Step(step), compute_loss(step) + noise * random.GetNormal(step));
    if (first_step == 0 && !detector.ListCreep().empty()) first_step = step;
  }
  return first_step;
}

TEST(CreepDetectorTest, IgnoresNoiseAndSingleSpikes) {
  CreepDetector detector;
  EXPECT_EQ(FindFirstReport(detector, 100000, 0.4,
                            [](int step) { return step % 7001 == 0 ? 9 : 2 + 5.0 / step; }),
            0);
}

TEST(CreepDetectorTest, ReportsARiseFarBelowTheNoiseOfOneStep) {
  CreepDetector detector;
  const int first_step = FindFirstReport(
      detector, 100000, 0.4, [](int step) { return 2.03 + std::abs(step - 20000) * 1.1e-6; });
  EXPECT_GT(first_step, 20000);
  const std::vector<Creep> list = detector.ListCreep();
  ASSERT_EQ(list.size(), 1);
  EXPECT_EQ(list[0].name, "loss");
  EXPECT_NEAR(list[0].best_value, 2.03, 0.02);
  EXPECT_NEAR(list[0].recent_value, 2.11, 0.02);
}

TEST(CreepDetectorTest, ReportsARiseThatNoSingleWindowShows) {
  CreepDetector detector;
  EXPECT_GT(FindFirstReport(detector, 100000, 0.46,
                            [](int step) { return 2 + std::max(step - 50000, 0) * 8e-7; }),
            50000);
}

TEST(CreepDetectorTest, StopsReportingAfterARecovery) {
  CreepDetector detector;
  EXPECT_EQ(FindFirstReport(detector, 600, 0.01,
                            [](int step) { return step > 200 && step <= 400 ? 2.5 : 2.0; }),
            300);
  EXPECT_TRUE(detector.ListCreep().empty());
}

TEST(CreepDetectorTest, NamesTheBoundaryWhoseErrorGrows) {
  CreepDetector detector;
  for (int step = 1; step <= 1000; ++step) {
    detector.AddMetrics(Stage(2), Step(step),
                        {{"quantization_error", 0.001 * std::sqrt(step)},
                         {"orthogonality_error", step > 800 ? 4e-7 : 5e-8},
                         {"weight_norm", step * step}});
  }
  const std::vector<Creep> list = detector.ListCreep();
  ASSERT_EQ(list.size(), 1);
  EXPECT_EQ(list[0].FormatMessage(),
            "orthogonality_error of boundary 2 has crept up to 4e-07 from its best of 5e-08 near "
            "step 550");
}

}  // namespace
}  // namespace farpipe
