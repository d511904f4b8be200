// A fork deletes only what its command listed. Cluster checks that after every disk job too.

#include <gtest/gtest.h>

#include "simulation/cluster.h"
#include "store/store_reader.h"
#include "support/minimal_run.h"

namespace farpipe::simulation {
namespace {

constexpr StepId kLastSnapshot{0, Step(80)};

class UnlistedStepsTest : public testing::Test {
 protected:
  // Workers a, b and c miss steps 25 to 85, and then fork at step 20 while d and e are away.
  void SetUp() override {
    Scenario scenario{.config = {.definition = *oracle_.definition,
                                 .runtime = {.snapshot_every = 10, .rebalance_delay_ms = 0}}};
    for (const char* name :
         {"forward", "backward", "weight_gradient", "validation", "sum", "update", "load"}) {
      scenario.costs.job_durations[name] = 100ms;
    }
    scenario.config.cluster.workers = {
        {"a", 0, "east"}, {"b", 0, "east"}, {"c", 1, "east"}, {"d", 0, "east"}, {"e", 1, "east"}};
    cluster_.emplace(std::move(scenario), oracle_, 1).StartAllWorkers();
    cluster_->RunUntilCommit(Step(24));
    for (const char* name : {"a", "b", "c"}) cluster_->KillWorker(cluster_->GetMachine(name));
    cluster_->RunUntilCommit(Step(85));
    for (const char* name : {"d", "e"}) cluster_->KillWorker(cluster_->GetMachine(name));
    for (const char* name : {"a", "b", "c"}) cluster_->StartWorker(cluster_->GetMachine(name));
    ForkRun(Step(20), "optimizer.learning_rate=0.001");
    cluster_->RunUntilCommit(Step(25));
    cluster_->StartAllWorkers();
    cluster_->RunUntilCommit(Step(55));
  }

  void ForkRun(Step step, const std::string& assignment) {
    cluster_->CreateFork(/*run_index=*/0, step, {assignment});
    cluster_->AnnounceFork(cluster_->GetMachine("a"));
  }

  bool HasStep(const WorkerName& name, StepId id) {
    const StoreReader reader(cluster_->GetMachine(name).disk, kStateDirectory);
    return std::ranges::any_of(reader.ListAllCheckpointFiles(), [&](const CheckpointFile& file) {
      return StepId{file.run_index, file.step} == id;
    });
  }

  Node& GetNode(const WorkerName& name) { return cluster_->GetMachine(name).process->GetNode(); }

  const Oracle oracle_ = ComputeOracle(
      CreateMinimalRun(2, "scalar", {"training.steps=120", "training.microbatches=2"}));
  std::optional<Cluster> cluster_;
};

TEST_F(UnlistedStepsTest, AForkThroughAStaleMajorityCanBeUndone) {
  EXPECT_TRUE(GetNode("a").GetStatus().unlisted_steps.contains(kLastSnapshot));
  ForkRun(kLastSnapshot.step, "optimizer.learning_rate=0.002");
  // Without the origin's files, the workers would replay run 0.
  const auto is_replaying = [](const Machine& machine) { return !!machine.replay.run_index; };
  const auto is_done = [&] { return cluster_->checker().GetCommitStep() >= Step(90); };
  cluster_->RunUntil([&] { return is_done() || !cluster_->ListMachines(is_replaying).empty(); },
                     600s);
  EXPECT_TRUE(is_done());
}

TEST_F(UnlistedStepsTest, EachExpiresOnceTheForkHasPassedIt) {
  for (const char* name : {"d", "e"}) {
    EXPECT_FALSE(HasStep(name, {0, Step(40)})) << name;
    EXPECT_TRUE(HasStep(name, kLastSnapshot)) << name;
  }
  cluster_->RunUntilCommit(Step(100));
  for (const char* name : {"d", "e"}) EXPECT_FALSE(HasStep(name, kLastSnapshot)) << name;
  EXPECT_TRUE(GetNode("a").GetStatus().unlisted_steps.empty());
}

}  // namespace
}  // namespace farpipe::simulation
