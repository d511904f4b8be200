// The first step of a large cluster. All times are simulated.

#include <gtest/gtest.h>

#include "simulation/fenmark_scenario.h"
#include "simulation/scale_scenario.h"

namespace farpipe::simulation {
namespace {

constexpr ScaleShape kShape{.worker_count = 96, .stage_count = 2, .microbatch_count = 768};

// A small model, whose step takes as long as its messages do.
Scenario CreateScenario(const Oracle& oracle) {
  Scenario scenario = CreateScaleScenario(oracle, kShape);
  for (auto& [name, duration] : scenario.costs.job_durations) duration /= 50;
  scenario.costs.payload_scale /= 50;
  return scenario;
}

class FirstStepTest : public testing::Test {
 protected:
  FirstStepTest() {
    cluster_.SetEventListener([this](const Machine& /*machine*/, const Event& event) {
      if (event.kind != EventKind::kEncode || event.step != Step(1)) return;
      if (encoded_count_++ == 0) first_task_time_ = cluster_.world().queue.GetTime();
    });
  }

  double MeasureFirstTaskSeconds() {
    cluster_.RunUntilCommit(Step(1));
    const double seconds = ConvertToSeconds(first_task_time_);
    fmt::print("first task after {:.2f} s; {} messages\n", seconds, encoded_count_);
    return seconds;
  }

  const Oracle oracle_ = ComputeFenmarkOracle(2, kShape.microbatch_count, kShape.stage_count);
  Cluster cluster_{CreateScenario(oracle_), oracle_, 1};
  int encoded_count_ = 0;
  Time first_task_time_;
};

TEST_F(FirstStepTest, BeginsSoonAfterTheLastWorkerHasJoined) {
  cluster_.StartAllWorkers();
  EXPECT_LE(MeasureFirstTaskSeconds(), 3.5);
}

// Each of them used to restart the wait of 3 s.
TEST_F(FirstStepTest, DoesNotWaitForAFewLateWorkers) {
  const MachineList machines = cluster_.ListMachines();
  for (int index = 0; index < kShape.worker_count; ++index) {
    const Duration delay = 2s * std::max(index - (kShape.worker_count - 6), 0);
    cluster_.world().queue.Schedule(delay, [&, index] { cluster_.StartWorker(*machines[index]); });
  }
  EXPECT_LE(MeasureFirstTaskSeconds(), 5);
}

// On machines with one core, the first tasks share it with the handshakes of the step's sessions.
TEST_F(FirstStepTest, SlowFirstTasksMoveNoMicrobatch) {
  cluster_.StartAllWorkers();
  ASSERT_TRUE(cluster_.RunUntil([&] { return encoded_count_ > 0; }, 60s));
  for (Machine* machine : cluster_.ListMachines()) {
    const double factor = cluster_.world().random.DrawInteger(1, 30);
    machine->worker.speed /= factor;
    cluster_.world().queue.Schedule(400ms, [=] { machine->worker.speed *= factor; });
  }
  MeasureFirstTaskSeconds();
  // An activation and a gradient for each, and about one audit per worker.
  EXPECT_LE(encoded_count_, 2 * kShape.microbatch_count + 5 * kShape.worker_count / 4);
}

}  // namespace
}  // namespace farpipe::simulation
