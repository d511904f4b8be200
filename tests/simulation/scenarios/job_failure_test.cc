#include <gmock/gmock.h>

#include "codec/errors.h"
#include "data/read_only_file.h"
#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

using testing::HasSubstr;

class JobFailureTest : public testing::Test {
 protected:
  // The digit in each name is the worker's home stage.
  void StartCluster(const std::vector<WorkerName>& names) {
    Scenario scenario = CreateFenmarkScenario(oracle_);
    scenario.config.cluster = {};
    for (const WorkerName& name : names) {
      scenario.config.cluster.workers.push_back({name, name[1] - '0', "east"});
    }
    scenario.faulty_worker = names.front();
    cluster_ = std::make_unique<Cluster>(std::move(scenario), oracle_, 1);
    cluster_->StartAllWorkers();
    cluster_->RunUntilCommit(Step(5));
  }

  // The next `count` forward tasks of stage 0 on worker `name` throw `ErrorType`.
  template <typename ErrorType>
  void FailTasks(const WorkerName& name, int count = INT_MAX) {
    cluster_->GetMachine(name).before_task = [count](const JobLabel& label) mutable {
      if (label.stage == Stage(0) && label.name == std::string_view("forward") && count-- > 0) {
        throw ErrorType("injected error");
      }
    };
  }

  NodeOutcome WaitForOutcome(const WorkerName& name) {
    const Machine& machine = cluster_->GetMachine(name);
    cluster_->RunUntil([&] { return machine.outcome.has_value(); }, 600s);
    return machine.outcome.value_or(NodeOutcome{NodeOutcome::Kind::kStopped, "stalled"});
  }

  void ExpectFinished(const WorkerName& name) {
    const NodeOutcome outcome = WaitForOutcome(name);
    EXPECT_EQ(outcome.kind, NodeOutcome::Kind::kFinished) << outcome.message;
  }

  Node& GetNode(const WorkerName& name) { return cluster_->GetMachine(name).process->GetNode(); }

  const Oracle oracle_ = ComputeFenmarkOracle(60, 8, 2);
  std::unique_ptr<Cluster> cluster_;
};

TEST_F(JobFailureTest, AnErrorOnOneMachineDoesNotEndTheRun) {
  for (const auto& names : {std::vector<WorkerName>{"a0", "b0", "a1"}, {"a0", "a1"}}) {
    StartCluster(names);
    FailTasks<Error>("a0");
    ExpectFinished("a1");
    StartCluster(names);
    FailTasks<NonFiniteError>("a0");
    ExpectFinished("a1");
  }
}

TEST_F(JobFailureTest, ReadErrorsOnAllMachinesStallTheRunUntilTheyEnd) {
  StartCluster({"a0", "a1"});
  for (const char* name : {"a0", "a1"}) FailTasks<FileReadError>(name);
  cluster_->RunFor(60s);
  for (const char* name : {"a0", "a1"}) FailTasks<FileReadError>(name, 0);
  ExpectFinished("a0");
}

TEST_F(JobFailureTest, ANonFiniteTaskIsRepeatedFromNewInputs) {
  StartCluster({"a0", "b0", "a1"});
  for (const char* name : {"a0", "b0", "a1"}) FailTasks<NonFiniteError>(name);
  cluster_->SetEventListener([&](const Machine& machine, const Event& event) {
    if (event.kind == EventKind::kExclude) FailTasks<NonFiniteError>(machine.worker.name, 0);
  });
  ExpectFinished("a0");
}

TEST_F(JobFailureTest, AnErrorOnAllMachinesEndsTheRun) {
  StartCluster({"a0", "b0", "a1"});
  for (const char* name : {"a0", "b0", "a1"}) FailTasks<NonFiniteError>(name);
  EXPECT_EQ(WaitForOutcome("a1").failure_kind, FailureKind::kDivergence);
  StartCluster({"a0", "b0", "a1"});
  for (const char* name : {"a0", "b0", "a1"}) FailTasks<Error>(name);
  EXPECT_THAT(WaitForOutcome("a0").message, HasSubstr("injected error"));
}

TEST_F(JobFailureTest, AHungWorkerIsReplacedAndNamedUntilItRecovers) {
  for (const char* hung : {"a0", "a1", "b1"}) {
    StartCluster({"a0", "b0", "a1", "b1"});
    cluster_->GetMachine(hung).has_hung_compute = true;
    cluster_->RunUntilCommit(Step(20), 60s);
    EXPECT_THAT(GetNode("b0").GetStatus().workers,
                testing::Contains(testing::AllOf(
                    testing::Field(&WorkerStatus::name, hung),
                    testing::Field(&WorkerStatus::error, HasSubstr("has not returned")))));
    const Stage stage(hung[1] - '0');
    const auto is_host = [&](const Machine& machine) {
      return machine.process->GetNode().GetHostedStages().contains(stage);
    };
    EXPECT_GE(cluster_->ListMachines(is_host).size(), 2) << "the stage has no auditor";
    cluster_->GetMachine(hung).has_hung_compute = false;
    cluster_->RunUntilCommit(Step(30));
    EXPECT_TRUE(is_host(cluster_->GetMachine(hung)));
    ExpectFinished(hung);
  }
}

TEST_F(JobFailureTest, AStageWithOnlyGuestsSurvivesARestart) {
  StartCluster({"a0", "b0", "c0", "a1"});
  cluster_->RunUntilCommit(Step(20));
  cluster_->RetireMachine(cluster_->GetMachine("a1"), /*has_power=*/true);
  cluster_->RunUntilCommit(Step(25));
  for (Machine* machine : cluster_->ListMachines()) cluster_->KillWorker(*machine);
  cluster_->StartAllWorkers();
  ExpectFinished("a0");
}

}  // namespace
}  // namespace farpipe::simulation
