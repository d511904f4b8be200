// The steps after a large cluster has lost the site that computes (A541). All times are simulated.

#include <gtest/gtest.h>

#include "simulation/fenmark_scenario.h"
#include "simulation/scale_scenario.h"

namespace farpipe::simulation {
namespace {

// A step's totals take 3.2 s of the remaining link, and its tasks take a site about 1 s.
class LargeSiteLossTest : public testing::TestWithParam<int> {
 protected:
  static constexpr Step kLossStep{5};
  static constexpr ScaleShape kShape{
      .worker_count = 60, .stage_count = 2, .microbatch_count = 32, .transfer_factor = 4};

  LargeSiteLossTest() {
    cluster_.StartAllWorkers();
    cluster_.RunUntilCommit(kLossStep);
    cluster_.SetEventListener([&](const Machine& machine, const Event& event) {
      if (event.kind == EventKind::kAdd) computing_site_ = machine.worker.site;
    });
    cluster_.RunUntilCommit(kLossStep + 1);
    for (Machine* machine : cluster_.ListMachines()) {
      if (machine->worker.site == computing_site_) cluster_.RetireMachine(*machine, false);
    }
  }

  const Oracle oracle_ = ComputeFenmarkOracle(30, kShape.microbatch_count, kShape.stage_count);
  Cluster cluster_{CreateScaleScenario(oracle_, kShape), oracle_,
                   static_cast<uint64_t>(GetParam())};
  std::string computing_site_;
};

// Both remaining sites begin the open step before the coordinator has chosen one of them.
TEST_P(LargeSiteLossTest, OneSiteComputesAllOfEachStep) {
  std::map<std::pair<Step, Stage>, std::map<std::string, std::set<Microbatch>>> added;
  cluster_.SetEventListener([&](const Machine& machine, const Event& event) {
    if (event.kind != EventKind::kAdd || event.step > kLossStep + 3) return;
    added[{event.step, event.stage}][machine.worker.site].insert(event.microbatch.value());
  });
  cluster_.RunUntilCommit(kLossStep + 3);
  ASSERT_FALSE(added.empty());
  for (const auto& [key, microbatches_by_site] : added) {
    EXPECT_TRUE(std::ranges::any_of(microbatches_by_site, [](const auto& entry) {
      return std::ssize(entry.second) == kShape.microbatch_count;
    })) << key.first.value();
  }
}

TEST_P(LargeSiteLossTest, TheStandbySiteWithdrawsAsAWholeAndOnlyAfterATrial) {
  const auto count_withdrawn = [&] {
    return std::ssize(cluster_.ListMachines([](const Machine& machine) {
      return machine.process->GetNode().GetHostedStages().empty();
    }));
  };
  ASSERT_TRUE(cluster_.RunUntil([&] { return count_withdrawn() > 0; }, 100s));
  const Step step = cluster_.checker().GetCommitStep();
  EXPECT_GE(step, kLossStep + 7);
  cluster_.RunUntilCommit(step + 3);
  EXPECT_EQ(count_withdrawn(), kShape.worker_count / 3);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LargeSiteLossTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace farpipe::simulation
