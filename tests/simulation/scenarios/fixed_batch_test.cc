// Clusters that grow while the step keeps 64 microbatches. Two stages with sums of four times the
// size load the links as eight stages do; `simulate --fixed-batch` measures eight. All times are
// simulated.

#include <gtest/gtest.h>

#include "base/serialize.h"
#include "protocol/messages.h"
#include "simulation/fenmark_scenario.h"
#include "simulation/scale_scenario.h"

namespace farpipe::simulation {
namespace {

constexpr std::array kWorkerCounts = {24, 54, 90, 102, 150};
// The mean step of two seeds differs by up to this factor.
constexpr double kNoiseFactor = 1.05;

ScaleShape CreateShape(int worker_count, double task_factor, double transfer_factor) {
  return {.worker_count = worker_count,
          .stage_count = 2,
          .microbatch_count = kFixedMicrobatchCount,
          .task_factor = task_factor,
          .transfer_factor = transfer_factor};
}

// Returns the result of the largest cluster.
SiteLoss ExpectNoSlowerStep(double task_factor, double transfer_factor) {
  double least_seconds = std::numeric_limits<double>::infinity();
  SiteLoss result;
  for (const int worker_count : kWorkerCounts) {
    result = MeasureSiteLoss(CreateShape(worker_count, task_factor, transfer_factor));
    fmt::print("{} workers: step {:.2f} s; without a site, a gap of {:.2f} s and then {:.2f} s\n",
               worker_count, result.earlier_step_seconds, result.gap_seconds,
               result.later_step_seconds);
    EXPECT_LE(result.earlier_step_seconds, kNoiseFactor * least_seconds) << worker_count;
    least_seconds = std::min(least_seconds, result.earlier_step_seconds);
  }
  return result;
}

TEST(FixedBatchTest, ALargerClusterIsNoSlowerIfLinksLimitTheStep) {
  const SiteLoss largest = ExpectNoSlowerStep(1, 4);
  // A total takes 1.5 s of a link, so no link may carry two per step.
  EXPECT_LE(largest.earlier_step_seconds, 2);
  EXPECT_LE(largest.gap_seconds, 3 * largest.later_step_seconds);
}

TEST(FixedBatchTest, ALargerClusterIsNoSlowerIfTasksLimitTheStep) {
  const SiteLoss largest = ExpectNoSlowerStep(4, 0.5);
  EXPECT_LE(largest.gap_seconds, 3 * largest.earlier_step_seconds);
}

// The direct session would overtake a relayed sum, which would then cross the link again.
TEST(FixedBatchTest, NoSumIsRelayedWhileItsSessionOpens) {
  const ScaleShape shape = CreateShape(54, 1, 4);
  const Oracle oracle = ComputeFenmarkOracle(8, shape.microbatch_count, shape.stage_count);
  Cluster cluster(CreateScaleScenario(oracle, shape), oracle, 1);
  std::set<std::pair<WorkerName, uint64_t>> sum_requests;
  std::array<int, 2> chunk_counts{};  // Direct and relayed.
  cluster.network().SetFrameFilter([&](const WorkerName& /*source*/, const Frame& frame) {
    const auto packet = Deserialize<Packet>(frame.header.span(), "frame header");
    if (const auto* subscription = std::get_if<Subscription>(&packet.message)) {
      for (const ObjectRequest& request : subscription->requests) {
        if (request.key.kind == ObjectKind::kSum) sum_requests.emplace(packet.source, request.id);
      }
    }
    const auto* chunk = std::get_if<Chunk>(&packet.message);
    if (chunk != nullptr && sum_requests.contains({packet.destination, chunk->request_id})) {
      ++chunk_counts.at(packet.hop_count > 0 ? 1 : 0);
    }
  });
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(7));
  EXPECT_GT(chunk_counts[0], 0);
  EXPECT_EQ(chunk_counts[1], 0);
}

// A state takes as long to cross a link as 13 or more steps of the computing site alone.
TEST(FixedBatchTest, EveryStageIsCurrentInASecondSiteAgainAfterAPartition) {
  const ScaleShape shape = CreateShape(102, 1, 4);
  const Oracle oracle = ComputeFenmarkOracle(40, shape.microbatch_count, shape.stage_count);
  Cluster cluster(CreateScaleScenario(oracle, shape), oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(7));
  cluster.IsolateSite("central");
  cluster.RunUntilCommit(Step(18));
  cluster.HealNetwork();
  for (Step step(31); step <= Step(34); ++step) {
    cluster.RunUntilCommit(step);
    std::set<Stage> standby_stages;
    for (const Machine* machine : cluster.ListMachines()) {
      const StateInfo* state = machine->process->FindHomeStateInfo();
      if (machine->worker.site != "central" && state != nullptr && state->step >= step) {
        standby_stages.insert(state->stage);
      }
    }
    EXPECT_EQ(standby_stages.size(), shape.stage_count) << step.value();
  }
}

}  // namespace
}  // namespace farpipe::simulation
