// A reboot gives a machine another ID. The safety checker compares every commit with that of a
// single process, and refuses the exclusion of a healthy worker.

#include <gmock/gmock.h>

#include "base/cpu_count.h"
#include "protocol/context.h"
#include "simulation/fenmark_scenario.h"
#include "simulation/seed_runner.h"
#include "support/minimal_run.h"

namespace farpipe::simulation {
namespace {

// Worker "a" is healthy and leads the only stage. The others share a machine with wrong updates.
class RebootTest : public testing::Test {
 protected:
  RebootTest() {
    Scenario scenario = CreateFenmarkScenario(oracle_);
    scenario.config.cluster = {{{"a", 0, "east"}}, {}};
    scenario.config.runtime.rebalance_delay_ms = 0;
    scenario.faulty_worker = "wrong";
    cluster_.emplace(std::move(scenario), oracle_, 1);
    healthy_ = &cluster_->GetMachine("a");
    healthy_->physical_machine = "healthy";
    cluster_->StartWorker(*healthy_);
    cluster_->RunUntilCommit(Step(2));
  }

  Machine& AddFaultyWorker(const WorkerName& name) {
    RunDefinition definition = *oracle_.definition;
    definition.optimizer.learning_rate = 0.03;
    Machine& worker = cluster_->AddMachine({name, 0, "east"});
    worker.definition = std::make_shared<const RunDefinition>(definition);
    return worker;
  }

  void StartWorker(Machine& worker, const std::string& boot_id) {
    worker.physical_machine = boot_id;
    cluster_->StartWorker(worker);
  }

  // Returns once `workers` have computed the disputed step, and their leader knows it.
  void StartDispute(const MachineList& workers) {
    for (Machine* worker : workers) StartWorker(*worker, "first boot");
    const auto has_wrong_state = [&](const Machine* worker) {
      const StateInfo* info = worker->process->FindHomeStateInfo();
      return info != nullptr && info->step > Step(0) &&
             info->digest != oracle_.GetCommit(info->step).state_digests.front();
    };
    ASSERT_TRUE(
        cluster_->RunUntil([&] { return std::ranges::all_of(workers, has_wrong_state); }, 600s));
    cluster_->RunFor(500ms);
    cluster_->checker().ExcuseUncommittedResults();
  }

  void ExpectNoMajority() {
    const Step step = cluster_->checker().GetCommitStep();
    cluster_->RunFor(600s);
    EXPECT_EQ(cluster_->checker().GetCommitStep(), step);
    EXPECT_THAT(healthy_->outcome.value_or(NodeOutcome()).message,
                testing::HasSubstr("no majority"));
  }

  const Oracle oracle_ = ComputeOracle(
      CreateMinimalRun(1, "scalar", {"training.steps=60", "training.microbatches=4"}));
  std::optional<Cluster> cluster_;
  Machine* healthy_ = nullptr;
};

TEST_F(RebootTest, AWorkerDoesNotOutvoteAHealthyOneWithItsEarlierNeighbor) {
  const MachineList workers = {&AddFaultyWorker("wrong"), &AddFaultyWorker("wrong-1")};
  StartDispute(workers);
  for (Machine* worker : workers) cluster_->KillWorker(*worker);
  StartWorker(*workers.front(), "second boot");
  ExpectNoMajority();
}

TEST_F(RebootTest, NorWhileThatNeighborStillSeemsReachable) {
  const MachineList workers = {&AddFaultyWorker("wrong"), &AddFaultyWorker("wrong-1")};
  StartDispute(workers);
  cluster_->SetPaused(*workers.back(), true);
  cluster_->KillWorker(*workers.front());
  cluster_->RunFor(10ms);
  StartWorker(*workers.front(), "second boot");
  ExpectNoMajority();
}

TEST_F(RebootTest, AWorkerWithANewNameDoesNotConfirmItsOwnEarlierResult) {
  Machine& worker = AddFaultyWorker("wrong");
  StartDispute({&worker});
  cluster_->RetireMachine(worker, true);
  StartWorker(AddFaultyWorker("wrong-1"), "second boot");
  ExpectNoMajority();
}

// The neighbor is absent during the dispute, and computes correctly, so only its machine is under
// suspicion.
TEST_F(RebootTest, ASuspectsMachineCommitsNothingAloneAfterAReboot) {
  Machine& neighbor = cluster_->AddMachine({"neighbor", 0, "east"});
  StartWorker(neighbor, "first boot");
  cluster_->RunUntilCommit(Step(20));
  cluster_->KillWorker(neighbor);
  Machine& suspect = AddFaultyWorker("wrong");
  StartDispute({&suspect});
  cluster_->RetireMachine(suspect, true);
  // Once the work is repeated, no vote is left that would exclude the suspect.
  ASSERT_TRUE(cluster_->RunUntil(
      [&] { return cluster_->checker().GetEventCounts().contains(EventKind::kExclude); }, 600s));
  StartWorker(neighbor, "second boot");
  cluster_->RunUntilCommit(cluster_->checker().GetCommitStep() + 3);
  cluster_->RetireMachine(*healthy_, true);
  const Step step = cluster_->checker().GetCommitStep();
  ASSERT_LT(step + kMaxUncommittedSteps, oracle_.GetFinalStep());
  cluster_->RunFor(120s);
  EXPECT_LE(cluster_->checker().GetCommitStep(), step + kMaxUncommittedSteps);
}

TEST(RebootSeedTest, RandomRebootsOfAFaultyMachineAreSafeAndLive) {
  EXPECT_THAT(RunSeeds(0, 16, CountAvailableCpus(), TraceLevel::kNone,
                       HardwareFaults::kRebootingFaultyMachine)
                  .failures,
              testing::IsEmpty());
}

}  // namespace
}  // namespace farpipe::simulation
