// Three sites against the best one of them alone (A406). All times are simulated.

#include <gtest/gtest.h>

#include "simulation/fenmark_scenario.h"
#include "simulation/scale_scenario.h"
#include "simulation/site_comparison.h"

namespace farpipe::simulation {
namespace {

constexpr double kMaxStepRatio = 1.2;

void ExpectNoSlowerThanOneSite(SiteComparisonShape shape) {
  shape.settled_step = Step(12);
  shape.last_step = Step(32);
  const double seconds = MeasureSiteSteps(shape, "").step_seconds;
  for (const char* site : {"central", "east", "west"}) {
    const double alone_seconds = MeasureSiteSteps(shape, site).step_seconds;
    fmt::print("step {:.2f} s, and {:.2f} s with only {}\n", seconds, alone_seconds, site);
    EXPECT_LE(seconds, kMaxStepRatio * alone_seconds) << site;
  }
}

TEST(SiteChoiceTest, ThreeSitesAreNoSlowerWithLongRoundTrips) {
  ExpectNoSlowerThanOneSite({.site_worker_count = 20,
                             .stage_count = 2,
                             .microbatch_count = 96,
                             .parameter_count = 800e3,
                             .round_trip_factor = 2,
                             .seed = 12});
}

TEST(SiteChoiceTest, ThreeSitesAreNoSlowerWithSlowLinks) {
  ExpectNoSlowerThanOneSite({.site_worker_count = 12,
                             .stage_count = 3,
                             .microbatch_count = 64,
                             .parameter_count = 600e3,
                             .microbatch_token_count = 256,
                             .link_rate_factor = 0.5,
                             .seed = 13});
}

// The rule must not cost the gain of further sites.
TEST(SiteChoiceTest, ThreeSitesAreFasterWithLongTasks) {
  const SiteComparisonShape shape{.site_worker_count = 12,
                                  .stage_count = 2,
                                  .microbatch_count = 96,
                                  .parameter_count = 1e6,
                                  .microbatch_token_count = 4096,
                                  .settled_step = Step(4),
                                  .last_step = Step(16),
                                  .seed = 15};
  EXPECT_LE(MeasureSiteSteps(shape, "").step_seconds,
            0.7 * MeasureSiteSteps(shape, "central").step_seconds);
}

// Returns whether the leader of a large stage keeps its role at a tenth of the others' speed.
bool KeepsSlowLeader(double task_factor) {
  const ScaleShape shape{
      .worker_count = 12, .stage_count = 1, .microbatch_count = 240, .task_factor = task_factor};
  const Oracle oracle = ComputeFenmarkOracle(12, shape.microbatch_count, shape.stage_count);
  Cluster cluster(CreateScaleScenario(oracle, shape), oracle, 1);
  Machine& leader = cluster.GetMachine("w1");
  leader.worker.speed = 0.1;
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(8));
  Node& node = cluster.GetMachine("w0").process->GetNode();
  node.GetStatus(/*polls_leaders=*/true);
  cluster.RunFor(500ms);
  return node.GetStatus(/*polls_leaders=*/true).stages.at(0).leader == leader.worker.name;
}

TEST(SiteChoiceTest, OnlyAMicrobatchThatIsSlowerThanALeadersRoundsCostsTheRole) {
  EXPECT_TRUE(KeepsSlowLeader(0.02));
  EXPECT_FALSE(KeepsSlowLeader(0.2));
}

}  // namespace
}  // namespace farpipe::simulation
