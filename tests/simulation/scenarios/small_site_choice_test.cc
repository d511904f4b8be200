// Three sites against the best one alone, with short steps or few replicas (A406). All times are
// simulated.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "simulation/site_comparison.h"

namespace farpipe::simulation {
namespace {

constexpr double kMaxStepRatio = 1.2;

double MeasureStepRatio(SiteComparisonShape shape, const std::string& best_site) {
  shape.settled_step = Step(12);
  shape.last_step = Step(32);
  const double ratio =
      MeasureSiteSteps(shape, "").step_seconds / MeasureSiteSteps(shape, best_site).step_seconds;
  fmt::print("three sites take {:.2f} times as long as {}\n", ratio, best_site);
  return ratio;
}

TEST(SmallSiteChoiceTest, ThreeSitesAreNoSlowerWithShortSteps) {
  const double ratio = MeasureStepRatio({.site_worker_count = 28,
                                         .stage_count = 2,
                                         .microbatch_count = 320,
                                         .parameter_count = 3e5,
                                         .seed = 11},
                                        "west");
  EXPECT_LE(ratio, kMaxStepRatio);
}

// Bug A406 of journal/bugs.md.
TEST(SmallSiteChoiceTest, ThreeSitesAreNoSlowerWithFewReplicasIsExpectedToFail) {
  const double ratio = MeasureStepRatio({.site_worker_count = 8,
                                         .stage_count = 4,
                                         .microbatch_count = 24,
                                         .parameter_count = 2e6,
                                         .seed = 14},
                                        "east");
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(ratio, kMaxStepRatio), "ratio");
}

}  // namespace
}  // namespace farpipe::simulation
