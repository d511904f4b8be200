// Workers without a home stage, with a checkpoint only every 25 steps.

#include <gmock/gmock.h>

#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

using HostedStages = std::map<WorkerName, std::set<Stage>>;

class UnassignedWorkersTest : public testing::Test {
 protected:
  static const Oracle& GetOracle() {
    static const Oracle oracle = ComputeFenmarkOracle(24, 8, 4);
    return oracle;
  }

  // The workers are named w0, w1 and so on. A replay would take longer than any test runs.
  void StartCluster(const std::vector<std::string>& sites,
                    std::map<WorkerName, int> max_stage_counts = {},
                    const std::map<size_t, int>& home_stages = {}) {
    Scenario scenario = CreateFenmarkScenario(GetOracle());
    scenario.config.runtime = {
        .commit_every = 25, .replay_delay_ms = 3'600'000, .rebalance_delay_ms = 1000};
    scenario.config.cluster.workers.clear();
    for (const std::string& site : sites) {
      scenario.config.cluster.workers.push_back(
          {fmt::format("w{}", scenario.config.cluster.workers.size()), kNoHomeStage, site});
    }
    for (const auto& [index, stage] : home_stages) {
      scenario.config.cluster.workers[index].stage = stage;
    }
    scenario.max_stage_counts = std::move(max_stage_counts);
    cluster_.emplace(std::move(scenario), GetOracle(), 1);
    cluster_->StartAllWorkers();
  }

  void RunUntilUpdate(Step step) {
    const auto has_state = [&](const Machine& machine) {
      const StateInfo* state = machine.process->GetNode().FindNewestStateInfo(Stage(0));
      return state != nullptr && state->step >= step;
    };
    ASSERT_TRUE(
        cluster_->RunUntil([&] { return !cluster_->ListMachines(has_state).empty(); }, 600s));
  }

  HostedStages GetHostedStages() {
    HostedStages stages;
    for (const Machine* machine : cluster_->ListMachines()) {
      stages[machine->worker.name] = machine->process->GetNode().GetHostedStages();
    }
    return stages;
  }

  void FinishRun() { cluster_->RunUntilCommit(GetOracle().GetFinalStep()); }

  std::optional<Cluster> cluster_;
};

TEST_F(UnassignedWorkersTest, NothingMovesWithoutAFault) {
  StartCluster({"east", "east", "east"});
  RunUntilUpdate(Step(6));
  const HostedStages stages = GetHostedStages();
  for (Step step(7); step < GetOracle().GetFinalStep(); ++step) {
    RunUntilUpdate(step);
    EXPECT_EQ(GetHostedStages(), stages) << step.value();
  }
  FinishRun();
}

TEST_F(UnassignedWorkersTest, JoinersTakeOverStagesWithoutAReplay) {
  StartCluster({"east"});
  for (int index = 1; index <= 4; ++index) {
    RunUntilUpdate(Step(2 * index));
    cluster_->StartWorker(cluster_->AddMachine({fmt::format("w{}", index), kNoHomeStage, "east"}));
  }
  RunUntilUpdate(Step(22));
  EXPECT_LT(GetHostedStages().at("w0").size(), 4);
  FinishRun();
}

TEST_F(UnassignedWorkersTest, TheLossOfAWorkerNeedsNoReplay) {
  StartCluster({"east", "east", "east"});
  for (const auto& [step, name] : {std::pair(6, "w2"), std::pair(12, "w0")}) {
    RunUntilUpdate(Step(step));
    cluster_->RetireMachine(cluster_->GetMachine(name), false);
  }
  FinishRun();
}

TEST_F(UnassignedWorkersTest, TheLossOfASiteNeedsNoReplay) {
  StartCluster({"central", "central", "east", "east", "west"});
  for (const auto& [step, site] : {std::pair(6, "east"), std::pair(16, "central")}) {
    RunUntilUpdate(Step(step));
    for (Machine* machine : cluster_->ListMachines()) {
      if (machine->worker.site == site) cluster_->RetireMachine(*machine, false);
    }
  }
  FinishRun();
}

// When it becomes much faster than the others, w0 takes stage 3 as a guest. That must not
// relieve the other sites of the stage.
TEST_F(UnassignedWorkersTest, AStageStaysInTwoSitesBesideWorkersWithAHomeStage) {
  StartCluster({"a", "a", "a", "b", "b", "b", "c", "c", "c"}, {}, {{0, 0}, {4, 1}, {8, 2}});
  const auto count_sites = [&] {
    std::set<std::string> sites;
    for (const auto& [name, stages] : GetHostedStages()) {
      if (stages.contains(Stage(3))) sites.insert(cluster_->GetMachine(name).worker.site);
    }
    return sites.size();
  };
  RunUntilUpdate(Step(2));
  cluster_->GetMachine("w0").worker.speed = 8;
  bool has_had_guest = false;
  for (Step step(3); step < GetOracle().GetFinalStep(); ++step) {
    RunUntilUpdate(step);
    has_had_guest |= GetHostedStages().at("w0").contains(Stage(3));
    EXPECT_GE(count_sites(), 2) << step.value();
  }
  EXPECT_TRUE(has_had_guest);
  FinishRun();
}

TEST_F(UnassignedWorkersTest, ASiteShortOfMemoryDoesNotBlockTheStart) {
  StartCluster({"east", "west"}, {{"w0", 1}});
  FinishRun();
}

// Cluster checks the limits.
TEST_F(UnassignedWorkersTest, MemoryLimitsHoldAfterALoss) {
  StartCluster({"east", "east", "west", "west"}, {{"w0", 2}, {"w1", 2}});
  RunUntilUpdate(Step(6));
  cluster_->RetireMachine(cluster_->GetMachine("w2"), true);
  FinishRun();
}

}  // namespace
}  // namespace farpipe::simulation
