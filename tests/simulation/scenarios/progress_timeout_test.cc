// The liveness check of the random seeds, Cluster::RunUntilStalled.

#include <gtest/gtest.h>

#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

class ProgressTimeoutTest : public testing::Test {
 protected:
  // The only worker needs 20 * 3 * 7 s = 420 s for the tasks of a step.
  static Scenario CreateScenario(const Oracle& oracle) {
    Scenario scenario = CreateFenmarkScenario(oracle);
    scenario.config.cluster = {{{"a", 0, "east"}}, {}};
    scenario.costs.jitter = 0;
    for (const char* task : {"forward", "backward", "weight_gradient"}) {
      scenario.costs.job_durations[task] = 7s;
    }
    return scenario;
  }

  // Returns the time of the commit or of the timeout, in seconds.
  double WaitForCommit(bool expects_commit) {
    cluster_.StartAllWorkers();
    EXPECT_EQ(cluster_.RunUntilStalled([&] { return cluster_.checker().GetCommitStep() > Step(0); },
                                       300s, measured_machines_),
              expects_commit);
    return ConvertToSeconds(cluster_.world().queue.GetTime());
  }

  const Oracle oracle_ = ComputeFenmarkOracle(1, 20, 1);
  Cluster cluster_{CreateScenario(oracle_), oracle_, 1};
  Machine& machine_ = cluster_.GetMachine("a");
  MachineList measured_machines_{&machine_};
};

TEST_F(ProgressTimeoutTest, AllowsAStepWhoseTasksExceedTheTimeout) {
  EXPECT_NEAR(WaitForCommit(true), 420, 2);
}

TEST_F(ProgressTimeoutTest, EndsOnceSuchTasksFillLessThanFourFifths) {
  cluster_.world().queue.Schedule(10s, [&] { cluster_.SetDiskFault(machine_, DiskFault::kHung); });
  EXPECT_NEAR(WaitForCommit(false), 525, 2);
}

TEST_F(ProgressTimeoutTest, GivesNoTimeForRepeatedTasks) {
  for (Duration delay = 100s; delay < 1000s; delay += 100s) {
    cluster_.world().queue.Schedule(delay, [&] {
      cluster_.KillWorker(machine_);
      cluster_.StartWorker(machine_);
    });
  }
  EXPECT_EQ(WaitForCommit(false), 300);
}

TEST_F(ProgressTimeoutTest, GivesNoTimeForTheTasksOfAnotherComponent) {
  measured_machines_.clear();
  EXPECT_EQ(WaitForCommit(false), 300);
}

TEST_F(ProgressTimeoutTest, CountsAJobOnTwoWorkersAtMost) {
  for (const char* name : {"b", "c"})
    measured_machines_.push_back(&cluster_.AddMachine({name, 0, "east"}));
  WorkMeter meter(measured_machines_);
  Time now{};
  for (const Machine* machine : measured_machines_) {
    meter.OnJobStarted(*machine, {.name = "backward", .step = Step(1)}, now, 7s);
    now += 7s;
  }
  EXPECT_EQ(meter.GetDuration(now), 14s);
}

}  // namespace
}  // namespace farpipe::simulation
